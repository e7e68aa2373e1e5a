package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestEveryLineArrivesInOrderOrIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const written = 100_000
		reader, writer := io.Pipe()
		queue := New(writer)
		for i := range written {
			fmt.Fprintf(queue, "%099d\n", i)
		}
		queue.Flush() // returns although nobody reads
		kept := written - int(queue.Dropped())
		if kept*100 < maxBytes || kept*100 > 2*(maxBytes+100) {
			t.Fatalf("it kept %d lines of 100 bytes", kept)
		}
		go func() {
			queue.Flush()
			fmt.Fprintf(queue, "%099d\n", written)
			queue.Flush()
			writer.Close()
		}()
		next := 0
		for lines := bufio.NewScanner(reader); lines.Scan(); {
			if _, count, warning := strings.Cut(lines.Text(), "lines="); warning {
				var missing int
				fmt.Sscan(count, &missing) //nolint:errcheck // zero fails below
				next += missing
			} else if lines.Text() == fmt.Sprintf("%099d", next) {
				next++
			} else {
				t.Fatalf("got %s in place of line %d", lines.Text(), next)
			}
		}
		if next != written+1 {
			t.Errorf("the log accounts for %d lines of %d", next, written+1)
		}
	})
}

type fullDisk struct {
	strings.Builder
	full bool
}

func (d *fullDisk) Write(b []byte) (int, error) {
	if d.full {
		return 0, syscall.ENOSPC
	}
	return d.Builder.Write(b)
}

func TestLinesThatTheWriterRefusesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &fullDisk{full: true}
		queue := New(disk)
		for range 3 {
			fmt.Fprintln(queue, "lost")
			queue.Flush()
		}
		disk.full = false
		fmt.Fprintln(queue, "kept")
		queue.Flush()
		if log := disk.String(); queue.Dropped() != 3 || !strings.HasPrefix(log, "kept\n") || !strings.HasSuffix(log, "lines=3\n") {
			t.Errorf("it dropped %d lines, and wrote %q", queue.Dropped(), log)
		}
	})
}
