package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const sample = `package main

import "fmt"

type counter[T any] struct{ n int }

func (c *counter[T]) add(_ T, more ...int) (n int) {
	defer func() { n *= 2 }()
	n, sign := c.n, 1
	return n + sign*len(more)
}

func (counter[T]) name(int, string) string { return "counter" }

func first[T any](items []T) T { return items[0] }

func main() {
	c := &counter[bool]{n: 3}
	fmt.Print(c.add(true, 0, 0), " ", c.name(0, ""), " ", first([]int{1, 2}))
}
`

func TestASwitchTurnsOnItsOwnMutantAndNoOther(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "internal", "main.go")
	must(t, os.Mkdir(filepath.Dir(path), 0o700))
	must(t, os.WriteFile(path, []byte(sample), 0o600))
	texts, apart, err := combine(root, []mutant{
		{name: "sign", patches: []patch{{"main.go", "c.n, 1", "c.n, -1"}}},
		{name: "factor", patches: []patch{{"main.go", "*= 2", "*= 3"}}},
		{name: "two-functions", patches: []patch{{"main.go", `"counter"`, `"other"`}, {"main.go", "items[0]", "items[1]"}}},
		{name: "field", patches: []patch{{"main.go", "{ n int }", "{ n, m int }"}}},
	})
	must(t, err)
	if len(apart) != 1 || apart[0].name != "field" {
		t.Errorf("%v need builds of their own, want only the mutant with a new field", apart)
	}
	overlay, err := writeOverlay(texts, root)
	must(t, err)
	binary := filepath.Join(root, "sample")
	if output, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, path).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for active, want := range map[string]string{"": "10 counter 1", "sign": "2 counter 1", "factor": "15 counter 1", "two-functions": "10 other 2"} {
		command := exec.Command(binary)
		command.Env = []string{switchVariable + "=" + active}
		if got, err := command.Output(); string(got) != want {
			t.Errorf("with %q on, the program prints %q (%v), want %q", active, got, err, want)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
