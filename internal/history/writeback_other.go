//go:build !linux

package history

import "os"

func startWriteback(*os.File, int64, int64) {}
