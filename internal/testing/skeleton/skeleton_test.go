//go:build linux

package main

import (
	"errors"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
)

// A machine can be slow, but it cannot beat the links: a commit needs a round trip to the nearest quorum.
func TestEveryTransferIsAnsweredAndNoSoonerThanTheLinksAllow(t *testing.T) {
	dir := t.TempDir()
	if file, err := zeroedFile(dir); errors.Is(err, syscall.EINVAL) {
		t.Skip("the temporary directory has no direct I/O")
	} else if err == nil {
		file.Close()
	}
	program := filepath.Join(dir, "skeleton")
	if output, err := exec.Command("go", "build", "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	output, err := exec.CommandContext(t.Context(), program, "-dir", dir, "-rate", "2000", "-duration", "500ms", "-rebuild").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for site, leastMs := range map[string]float64{"east": 2, "west": 2, "south": 12} {
		match := regexp.MustCompile(site + `.* p50 (\S+) ms`).FindSubmatch(output)
		if match == nil {
			t.Fatalf("no figures for %s in\n%s", site, output)
		}
		if p50, _ := strconv.ParseFloat(string(match[1]), 64); p50 < leastMs {
			t.Errorf("%s has a p50 of %v ms, but its quorum is %v ms away", site, p50, leastMs)
		}
	}
}
