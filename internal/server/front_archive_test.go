package server

import (
	"fmt"
	"net/http"
	"reflect"
	"testing"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

func TestAFrontReadsTheArchiveAsAReplicaDoes(t *testing.T) {
	if testing.Short() {
		t.Skip("history expires only after ten seconds")
	}
	t.Parallel()
	c := foundWith(t, func(file *config.Cluster) {
		file.Log.SegmentSize, file.Log.CheckpointInterval, file.Log.ChunkSize = 64<<10, 64<<10, 16<<10
	})
	c.must(c.client.SetArchive(t.Context(), "file://"+t.TempDir(), nil))
	c.must(c.client.ShortenRetention(t.Context(), 256<<10, 0, func(string) bool { return true }))
	f, replica, call := c.startFront("front-1", "write"), c.config.Replicas[1].Client, c.jsonCaller("write", true)
	if code, body := call(f.address, "LedgerService/Submit", frontTestOperations); code != http.StatusOK {
		t.Fatal(body)
	}
	var bank, alice client.ID
	copy(bank[:], "bank")
	copy(alice[:], "alice")
	writer, neverRan := c.clientAt("write", f.address), client.NewID()
	pay := func() client.ID {
		ops := make([]client.Op, 100)
		for i := range ops {
			ops[i] = client.Transfer{ID: client.NewID(), Debit: bank, Credit: alice, Amount: 1, Memo: []byte("wages")}.Op()
		}
		_, err := writer.Submit(t.Context(), ops)
		c.must(err)
		return ops[0].ID
	}
	early := pay()
	c.eventually("the first payments have expired", func() bool {
		pay()
		return c.client.Status(t.Context())[1].Status.Oldest > 1000 && c.client.Status(t.Context())[0].Status.Oldest > 1000
	})
	for method, body := range map[string]string{
		"Lookup":      fmt.Sprintf(`{"id": "%v"}`, early),
		"BatchLookup": fmt.Sprintf(`{"ids": ["%v", "%v", "t1", "x1"], "acceptsExpired": true, "understands": 7}`, early, neverRan),
		"ReadLog":     `{"from": 2, "limit": 20, "understands": 7}`,
		"Statement":   `{"account": "alice", "start": {"position": 1}, "end": {"position": 30}}`,
		"GetBalance":  `{"account": "alice", "at": {"position": 20}}`,
	} {
		wantCode, want := call(replica, "LedgerService/"+method, body)
		code, got := call(f.address, "LedgerService/"+method, body)
		if code != http.StatusOK || code != wantCode || !reflect.DeepEqual(got, want) {
			t.Errorf("%s\nthe front:   %d %v\nthe replica: %d %v", method, code, got, wantCode, want)
		}
	}
	if record, _, err := writer.Lookup(t.Context(), early); err != nil || string(record.Op.Memo) != "wages" {
		t.Errorf("on the batch stream: %+v, %v", record, err)
	}
}
