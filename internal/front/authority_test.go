package front

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// copyFiles replaces files of a directory with those of the same names in others, joined.
func (r *rig) copyFiles(to string, from []string, names ...string) {
	for _, name := range names {
		var joined []byte
		for _, dir := range from {
			data, err := os.ReadFile(filepath.Join(dir, name))
			r.must(err)
			joined = append(joined, data...)
		}
		r.must(os.WriteFile(filepath.Join(to, "next"), joined, 0o600))
		r.must(os.Rename(filepath.Join(to, "next"), filepath.Join(to, name)))
	}
}

func TestAFrontClosesTheConnectionsOfARemovedAuthority(t *testing.T) {
	r, _ := startOne(t)
	old, next := t.TempDir(), newRig(t).certs
	r.copyFiles(old, []string{r.certs}, "ca.crt")
	r.copyFiles(r.certs, []string{old, next}, "ca.crt")
	r.must(r.credentials.Reload())
	secured, err := client.LoadTLS(r.certs, "write")
	r.must(err)
	secured.ServerName = "localhost"
	conn, err := tls.Dial("tcp", r.openPort(), secured)
	r.must(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	r.must(err)
	_, err = conn.Read(make([]byte, 1))
	r.must(err)

	r.copyFiles(r.certs, []string{next}, frontName+".crt", frontName+".key", "ca.crt")
	r.must(r.credentials.Reload())
	r.must(conn.SetDeadline(time.Now().Add(20 * time.Second))) // less than any timeout of an idle connection
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection stayed open")
	}
}

// The replica stands for a thief's, which goes on trusting everyone.
func TestAClientLeavesAReplicaOfARemovedAuthority(t *testing.T) {
	t.Parallel()
	r, holder := newRig(t), newRig(t)
	next := t.TempDir()
	r.copyFiles(next, []string{holder.certs}, "ca.crt")
	for _, dir := range []string{r.certs, holder.certs} {
		r.copyFiles(dir, []string{r.certs, next}, "ca.crt")
	}
	c := holder.clientOf("read", r.addReplica(0, r.log).address)
	r.must(c.Connect(t.Context()))
	r.copyFiles(holder.certs, []string{next}, "ca.crt")
	r.eventually("the client refuses the replica", func() bool {
		_, _, err := c.Balance(t.Context(), client.ID{1})
		return errors.Is(err, pki.ErrUntrusted)
	})
}
