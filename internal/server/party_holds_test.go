package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

const postage = `{"debit": "buyer", "credit": "courier", "amount": 5},`

func TestAPartyFollowsAWideHold(t *testing.T) {
	t.Parallel()
	c, addresses := foundWithShop(t, func(*config.Cluster) {})
	c.submit(`{"transaction": {"id": "wide", "legs": [` + strings.Repeat(postage, 9) + `{"debit": "buyer", "credit": "shop", "amount": 500}], "hold": {"expires": "2090-01-01T00:00:00Z"}}},
		{"adjust": {"id": "extend", "hold": {"id": "wide"}, "expires": "2099-01-01T00:00:00Z"}},
		{"adjust": {"id": "goods", "hold": {"id": "wide"}, "changes": [{"leg": 9, "capture": 500}]}}`)
	for _, address := range addresses {
		bank := c.clientAt("bank-1", address)
		ids, page, err := readIDs(c.Context(), bank, client.LogQuery{From: 5})
		c.must(err)
		c.wantIDs("the party's log", ids, "wide extend goods")
		if capture := page.Records[len(page.Records)-1]; capture.Op.Adjustment.Changes[0].Leg != 0 || len(capture.Remainder.Legs) != 1 {
			t.Errorf("at %s the capture has the changes %+v, and the remainder %+v", address, capture.Op.Adjustment.Changes, capture.Remainder)
		}
		listed, err := bank.ListHolds(c.Context(), named("shop"), client.Paging{})
		if err != nil || len(listed.Holds) != 1 || listed.Holds[0].Remainder.Ended() {
			t.Errorf("at %s the open holds are %+v, %v", address, listed.Holds, err)
		}
		if _, body := c.patientCaller("bank-1", true)(address, "LedgerService/ListHolds", `{"account": "shop"}`); !strings.Contains(fmt.Sprint(body), "partial:true") {
			t.Errorf("at %s the open holds are %v", address, body)
		}
	}
}

func TestAPartysCutFailsIfAnAssignmentComesBetweenItsPages(t *testing.T) {
	t.Parallel()
	c, addresses := foundWithShop(t, func(*config.Cluster) {})
	ops := make([]client.Op, client.MaxBatch)
	for range 8 { // for several pages
		for i := range ops {
			ops[i] = client.Op{Kind: client.KindOpenAccount, ID: client.NewID(), Currency: client.Currency{'E', 'U', 'R'}}
		}
		_, err := c.client.Submit(t.Context(), ops)
		c.must(err)
	}
	c.submit(`{"cut": {"id": "noon"}}`)
	for i, address := range addresses {
		call := func(page any) map[string]any {
			_, body := c.patientCaller("bank-1", true)(address, "LedgerService/ReadCut", fmt.Sprintf(`{"id": "noon", "page": "%v"}`, page))
			return body
		}
		var second any
		c.eventually("the cut is stored", func() bool { second = call("")["nextPage"]; return second != nil })
		if body := call(second); body["digest"] == nil {
			t.Errorf("at %s the second page is %v", address, body)
		}
		c.submit(fmt.Sprintf(`{"assign": {"id": "move-%d", "account": "buyer", "party": %d}}`, i, i+1))
		if body := call(second); !strings.Contains(fmt.Sprint(body), "read the cut again") {
			t.Errorf("at %s the second page after an assignment is %.200s", address, fmt.Sprint(body))
		}
	}
}
