// Package order defines positions in the one total order of operations. It is a package of
// its own because ledger and storage both use positions, and neither may import the other.
package order

// A Position is an operation's sequence number. Positions start at 1 and have no gaps. Every
// new operation takes a position, whatever its outcome. A duplicate takes none.
type Position uint64
