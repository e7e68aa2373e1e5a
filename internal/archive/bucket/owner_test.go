package bucket

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRootMayNotWriteToAnotherUsersDirectory(t *testing.T) {
	dir, owner := t.TempDir(), os.Geteuid()
	logs := filepath.Join(dir, "logs")
	err := os.Mkdir(logs, 0o700)
	if err == nil && owner == 0 {
		owner, err = 1, os.Chown(logs, 1, 1)
	}
	if err != nil {
		t.Fatal(err)
	}
	if asRoot, asOwner := CheckWriter("file://"+dir, 0), CheckWriter("file://"+dir, owner); asRoot == nil || asOwner != nil {
		t.Errorf("root gets %v, and the owner %v", asRoot, asOwner)
	}
}
