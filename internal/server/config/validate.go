package config

import (
	"encoding"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

var clusterName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// IsClusterName reports whether a cluster may have a name.
func IsClusterName(name string) bool { return clusterName.MatchString(name) }

// Validate checks the configuration, and reports all of its errors together.
func (c *Cluster) Validate() error {
	var errs []error
	require := func(ok bool, key, remedy string, args ...any) {
		if !ok {
			errs = append(errs, fmt.Errorf("%s: %s", key, fmt.Sprintf(remedy, args...)))
		}
	}

	require(IsClusterName(c.Name), "cluster",
		`name the cluster in up to 63 lower-case letters, digits and hyphens, such as cluster = "payments"`)
	require(c.Certs != "", "certs", `name the directory of certificates, such as certs = "certs"`)
	members := c.Membership().Members.Len()
	require(slices.Contains([]int{3, 5, 7}, members), "replica",
		"list 3, 5 or 7 [[replica]] tables, not %d, and give any more `standby = true`", members)

	users := map[string]string{}
	requireAddress := func(key, address string, number int) {
		require(Dialable(address), key, `give the host and port at which others reach it, such as "ledger%d.example.com:7400", not %+q`, number, address)
		require(address == "" || users[address] == "", key, "%s is also %s; give each its own address", address, users[address])
		users[address] = key
	}
	requireNames := func(key string, names []string) {
		for _, name := range names {
			require(hostName.MatchString(name) || net.ParseIP(name) != nil, key, `give host names or IP addresses without a port, such as "ledger.example.com", not %+q`, name)
		}
	}
	for slot, r := range c.Replicas {
		if r.Unlisted {
			continue
		}
		require(len(r.Site) <= maxNameBytes, fmt.Sprintf("replica[%d].site", slot), "name the site in at most %d bytes", maxNameBytes)
		requireAddress(fmt.Sprintf("replica[%d].peer", slot), r.Peer, slot)
		requireAddress(fmt.Sprintf("replica[%d].client", slot), r.Client, slot)
	}
	for i, f := range c.Fronts {
		table, badName := fmt.Sprintf("front[%d].", i), pki.CheckFrontName(f.Name)
		require(badName == nil, table+"name", "%v", badName)
		require(!slices.ContainsFunc(c.Fronts[:i], func(other Front) bool { return other.Name == f.Name }), table+"name", "two fronts are named %q; give each its own name", f.Name)
		requireAddress(table+"client", f.Client, i)
		requireNames(table+"names", f.Names)
	}
	requireNames("clients.names", c.Clients.Names)

	require(slices.Contains([]Plaintext{"", PlaintextLoopback, PlaintextNever, PlaintextAnywhere}, c.Clients.Plaintext),
		"clients.plaintext", `choose "loopback", "never" or "anywhere", not %q`, c.Clients.Plaintext)
	require(c.Clients.MaxConnections >= 0, "clients.max_connections", "give a positive number, or leave it out")
	require(c.Rebuild.MaxRate == 0 || c.Rebuild.MinRate <= c.Rebuild.MaxRate, "rebuild.min_rate",
		"%v is above the maximum rate, %v; lower it", c.Rebuild.MinRate, c.Rebuild.MaxRate)
	require(c.Debug.Pprof == "" || Loopback(c.Debug.Pprof), "debug.pprof",
		`profiles need no certificate, so give a loopback address such as "127.0.0.1:6060"`)
	return errors.Join(append(errs, c.checkLimits()...)...)
}

// maxNameBytes bounds a site's name and an address.
const maxNameBytes = 255

// hostCharacters keeps out the spaces and the invisible characters that come with a pasted name.
var hostCharacters = regexp.MustCompile(`^[[:graph:]]+$`)

// hostName matches what a certificate can hold as a DNS name.
var hostName = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// Dialable reports whether an address is a host and a port at which others could reach a replica.
func Dialable(address string) bool {
	host, port, err := net.SplitHostPort(address)
	if ip, _ := netip.ParseAddr(host); err != nil || !hostCharacters.MatchString(host) || ip.IsUnspecified() {
		return false
	}
	number, err := strconv.ParseUint(port, 10, 16)
	return err == nil && number != 0 && len(address) <= maxNameBytes
}

// Loopback reports whether a host:port can only be on this machine.
func Loopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	return err == nil && (host == "localhost" || ip.IsLoopback())
}

// checkCase refuses keys that are not in lower case. The decoder would accept them, but
// [checkNumbers] would not see them, and of two spellings of one key only one would count.
func checkCase(prefix string, value any) error {
	var errs []error
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			errs = append(errs, checkCase(prefix, element))
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if key != strings.ToLower(key) {
				errs = append(errs, fmt.Errorf("unknown key %q; keys are written in lower case", prefix+key))
			}
			errs = append(errs, checkCase(prefix+key+".", value[key]))
		}
	}
	return errors.Join(errs...)
}

// checkNumbers passes sizes and durations that are written as bare numbers through their own
// parsers. The decoder would not call the parser for a size, and would not name the key in its
// error for a duration.
func checkNumbers(raw map[string]any) error {
	var errs []error
	for table := range reflect.TypeFor[Cluster]().Fields() {
		values, _ := raw[keyOf(table)].(map[string]any)
		if table.Type.Kind() != reflect.Struct {
			continue
		}
		for field := range table.Type.Fields() {
			parser, parses := reflect.New(field.Type).Interface().(encoding.TextUnmarshaler)
			if number, ok := values[keyOf(field)].(int64); ok && parses {
				if err := parser.UnmarshalText(strconv.AppendInt(nil, number, 10)); err != nil {
					errs = append(errs, fmt.Errorf("%s.%s: %w", keyOf(table), keyOf(field), err))
				}
			}
		}
	}
	return errors.Join(errs...)
}

// keysBeside returns the valid keys of the innermost known table on a path, to suggest them in
// place of an unknown key.
func keysBeside(path []string) []string {
	table := reflect.TypeFor[Cluster]()
	for _, name := range path {
		i := slices.Index(keysOf(table), name)
		if i < 0 {
			break
		}
		inner := table.Field(i).Type
		if inner.Kind() == reflect.Slice {
			inner = inner.Elem()
		}
		if inner.Kind() != reflect.Struct || inner == reflect.TypeFor[Duration]() || inner == reflect.TypeFor[Wait]() {
			break
		}
		table = inner
	}
	return keysOf(table)
}

func keysOf(table reflect.Type) (keys []string) {
	for field := range table.Fields() {
		if key := keyOf(field); key != "-" {
			keys = append(keys, key)
		}
	}
	return keys
}

func keyOf(field reflect.StructField) string {
	key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
	return key
}
