package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
)

func TestTheManualsFirstPayments(t *testing.T) {
	t.Parallel()
	python, java := commandOf(t, "Python"), commandOf(t, "Java")
	c := testcluster.Start(t, 3, 0, nil)
	page, err := os.ReadFile("../docs/clients.md")
	c.Must(err)
	here := strings.NewReplacer("127.0.0.1:7400,127.0.0.1:7401", strings.Join(c.Config.ClientAddresses(), ","), ".ledgerlog-dev/certs", c.Config.Certs)
	blocks := regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(here.Replace(string(page)), -1)
	for _, each := range []struct {
		command              []string
		file, text, position string
	}{
		{python, "pay.py", blocks[0][1], "3\n"},
		{java, "Pay.java", "class Pay { public static void main(String[] args) throws Exception {" + blocks[1][1] + "} }", "4\n"},
	} {
		file := filepath.Join(t.TempDir(), each.file)
		c.Must(os.WriteFile(file, []byte(each.text), 0o600))
		if out, err := exec.Command(each.command[0], append(each.command[1:], file)...).CombinedOutput(); string(out) != each.position {
			t.Errorf("%s gave %v:\n%s", each.file, err, out)
		}
	}
}
