package apitest

import "github.com/ledgerlog/ledgerlog/internal/base/loopback"

// FreeAddress returns a loopback address for a server that will start later. See [loopback.Reserve].
func FreeAddress() (string, error) {
	addresses, err := loopback.Reserve(0, 1)
	if err != nil {
		return "", err
	}
	return addresses[0], nil
}
