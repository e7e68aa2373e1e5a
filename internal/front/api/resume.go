package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

func (s adminService) Resume(ctx context.Context, r *connect.Request[pb.ResumeRequest]) (*connect.Response[pb.ResumeResponse], error) {
	var without vsr.SlotSet
	for _, slot := range r.Msg.GetWithout() {
		if slot >= vsr.MaxSlots {
			return nil, invalid(fmt.Errorf("there is no slot %d", slot))
		}
		without |= vsr.SetOf(vsr.Slot(slot))
	}
	if r.Msg.GetToken() != "" {
		if err := checkOrder(ctx, s.backend.LoggedRevocations); err != nil {
			return nil, err
		}
	}
	plan, err := s.backend.Resume(ctx, without, r.Msg.GetToken())
	switch wrong, ok := errors.AsType[*vsr.WrongCallerError](err); {
	case ok:
		return nil, rpcError(&pb.Failure{Reason: pb.Reason_REASON_WRONG_FOUNDER, Message: err.Error(), Slot: uint32(wrong.Slot)})
	case errors.Is(err, vsr.ErrCannotResume):
		return nil, invalid(err)
	case errors.Is(err, vsr.ErrNoHistory):
		return nil, rpcError(failf(pb.Reason_REASON_NOT_READY, "%v", err))
	case err != nil:
		return nil, rpcError(writeFailure(err))
	}
	response := &pb.ResumeResponse{Caller: uint32(plan.Caller), Token: plan.Token}
	for _, answer := range plan.Answers {
		disk := &pb.Disk{Slot: uint32(answer.Slot), Trust: answer.Disk.String(), HeadIndex: uint64(answer.Head.Index), HeadView: uint64(answer.Head.View)}
		if answer.Head.Index > 0 {
			disk.HeadTime = timestamppb.New(time.Unix(0, answer.HeadTime))
		}
		response.Disks = append(response.Disks, disk)
	}
	return respond(response, nil)
}
