package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/client/internal/timing"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
	rpc "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1/ledgerlogv1connect"
)

// An Archive says where the cluster's history is archived, and how far.
type Archive struct {
	URL              string // empty if history is not archived
	Through          uint64 // the last position that is uploaded and verified
	SkipThrough      uint64 // the last position that may expire unarchived
	SnapshotPosition uint64 // of the latest snapshot

	snapshotSettingsVersion uint64
}

func archiveOf(m *pb.Archive) Archive {
	return Archive{m.GetUrl(), m.GetThrough(), m.GetSkipThrough(), m.GetSnapshotPosition(), m.GetSnapshotSettingsVersion()}
}

// SetArchive makes the cluster copy its history to file:///DIRECTORY or s3://BUCKET/PREFIX. From then on nothing expires
// before it is archived. An empty URL ends archiving. Leaving an archive needs confirmation, as in [Client.ShortenRetention].
func (c *Client) SetArchive(ctx context.Context, url string, confirm func(impact string) bool) error {
	settings, err := c.Settings(ctx)
	if err != nil {
		return callError(false, err)
	}
	request := &pb.SetArchiveRequest{Url: url, SettingsVersion: settings.Version}
	return changeOutcome(sendConfirmed(ctx, c, rpc.AdminServiceClient.SetArchive, request, &request.Confirm, confirm))
}

// SkipArchive lets all history so far expire even if it is not archived, which frees the disks during
// a long outage of the bucket. It needs confirmation, as in [Client.ShortenRetention].
func (c *Client) SkipArchive(ctx context.Context, confirm func(impact string) bool) error {
	settings, err := c.Settings(ctx)
	if err != nil {
		return callError(false, err)
	}
	request := &pb.SkipArchiveRequest{SettingsVersion: settings.Version}
	return changeOutcome(sendConfirmed(ctx, c, rpc.AdminServiceClient.SkipArchive, request, &request.Confirm, confirm))
}

// RepairArchive makes the cluster check the archive's copy of all that it still retains, and upload again
// what is damaged or missing. A later [Client.Backup] returns once that is done.
func (c *Client) RepairArchive(ctx context.Context) error {
	settings, err := c.Settings(ctx)
	if err != nil {
		return callError(false, err)
	}
	return changeOutcome(sendChange(ctx, c, rpc.AdminServiceClient.RepairArchive, &pb.RepairArchiveRequest{SettingsVersion: settings.Version}))
}

// backupPollInterval is how often Backup asks how far the archive has come.
const backupPollInterval = 100 * time.Millisecond

// Backup returns once the archive has a snapshot that covers every write that was committed before the call.
// It waits for the bucket until ctx ends. If it fails, the cluster goes on archiving.
func (c *Client) Backup(ctx context.Context) (Archive, error) {
	before, err := c.Settings(ctx)
	if err != nil {
		return Archive{}, err
	}
	// Any change of settings makes a snapshot due, so one that came first serves as well.
	_, err = sendChange(ctx, c, rpc.AdminServiceClient.Backup, &pb.BackupRequest{SettingsVersion: before.Version})
	if err != nil && !errors.Is(err, ErrSettingsConflict) {
		return Archive{}, err
	}
	for {
		now, err := c.Settings(ctx)
		switch {
		case err == nil && now.Archive.snapshotSettingsVersion > before.Version:
			return now.Archive, nil
		case ctx.Err() != nil:
			return Archive{}, fmt.Errorf("the backup is not complete: %w", ctx.Err())
		case err != nil:
			return Archive{}, fmt.Errorf("the backup may not be complete: %w", err)
		case now.Archive.URL == "":
			return Archive{}, errors.New("the backup is not complete, because the cluster has no archive now")
		}
		timing.Sleep(ctx, backupPollInterval)
	}
}
