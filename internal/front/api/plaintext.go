package api

import (
	"errors"
	"net/http"
	"net/netip"
	"net/url"
)

// CheckPlaintext protects a port that needs no certificate against cross-site request forgery. A
// web page in the operator's browser runs on the operator's machine, so it can reach a loopback
// port.
//
// A browser puts an Origin header on every POST, and every call that changes anything is a POST.
// So only our own status page may send that header. A page can also point its own host name at
// the port (DNS rebinding), and then counts as the same origin. But the Host header still holds
// that name, so a request with an Origin must name the port by address or as localhost.
//
// With loopbackHostsOnly, every request must name a loopback host. That also stops a page from
// reading through DNS rebinding.
func CheckPlaintext(r *http.Request, loopbackHostsOnly bool) error {
	return checkPlaintext(r.Host, r.Header.Get("Origin"), loopbackHostsOnly)
}

func checkPlaintext(authority, origin string, loopbackHostsOnly bool) error {
	host := (&url.URL{Host: authority}).Hostname()
	address, _ := netip.ParseAddr(host) // invalid if the host is a name
	loopback := host == "localhost" || address.IsLoopback()
	if loopbackHostsOnly && !loopback {
		return errors.New("plain text is taken only for localhost or a loopback address: use one of those, or connect with TLS and a certificate")
	}
	ownPage := origin == "http://"+authority && (loopback || address.IsValid())
	if origin != "" && !ownPage {
		return errors.New("plain text is not taken from a web page")
	}
	return nil
}
