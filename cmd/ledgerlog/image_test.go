package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// The linker ignores a variable that does not exist, so only a build shows that the Dockerfile names the right one.
func TestTheImagesBuildNamesItsVersion(t *testing.T) {
	dockerfile, err := os.ReadFile("../../deploy/Dockerfile")
	must(t, err)
	flag := regexp.MustCompile(`-X [^=]+=`).Find(dockerfile)
	if flag == nil {
		t.Fatal("the Dockerfile sets no version")
	}
	out, err := exec.CommandContext(t.Context(), "go", "run", "-ldflags", string(flag)+"v1.2.3", ".", "--version").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "v1.2.3 go1") {
		t.Errorf("the program prints %q, with the error %v", out, err)
	}
}
