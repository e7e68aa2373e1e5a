package ledger

// Each node of a hash tree has treeFanout children. With treeLevels levels below the root, a read
// of one among 100 million accounts adds up 32 accounts and fewer than 200 nodes.
const (
	treeFanoutBits = 5
	treeFanout     = 1 << treeFanoutBits
	treeLevels     = 4

	// A block is the accounts below one node of this level. It is the unit of a [verification].
	blockLevel    = 2
	blockAccounts = 1 << (treeFanoutBits * (blockLevel + 1))
)

// A hashTree is a Merkle tree over all accounts, built on an incremental hash: a node is the sum of
// its children, modulo 2⁶⁴. So a transfer updates one word on each level, and reads no other account.
//
// The tree ties an idle account to something that peers compare. A check word cannot do that, since
// a fault may change an account and its check word together. However many words a fault changes, either
// the account no longer adds up to the root, which [Accounts.Get] finds, or the root differs from the peers' root.
type hashTree struct {
	levels [treeLevels][]uint64 // the children of the first level are accounts
	root   uint64
	// standings is how much of each block's hash comes from standings, which a snapshot does not have. It may be shorter than the blocks.
	standings []uint64
}

// Hash returns a hash of all accounts, open holds, owners and writers. It depends only on what those are, and not
// on how they came to be. It is part of the state hash, so it must never change.
func (a *Accounts) Hash() uint64 {
	return a.tree.root + a.holdsHash + a.ownersHash + a.directory.writers.hash
}

// balanceHash gives no two balances of one account the same hash.
func balanceHash(o Ordinal, balance int64) uint64 {
	return mix(uint64(balance) + uint64(o)*0x9e3779b97f4a7c15)
}

// mix is SplitMix64's finaliser, which is one-to-one.
func mix(h uint64) uint64 {
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

// insert adds the hash of a new account, whose ordinal is the next.
func (t *hashTree) insert(o Ordinal, hash uint64) {
	if leaves := t.levels[0]; len(leaves) == cap(leaves) {
		t.levels[0] = append(alignedBlock(len(leaves) + len(leaves)/4 + 1)[:0], leaves...)
	}
	node := int(o - 1)
	for level := range t.levels {
		node >>= treeFanoutBits
		if node == len(t.levels[level]) {
			t.levels[level] = append(t.levels[level], 0)
		}
	}
	t.add(o, hash)
}

// sumUpperLevels computes the rest of the tree from the first level.
func (t *hashTree) sumUpperLevels() {
	for level := 1; level < treeLevels; level++ {
		children := t.levels[level-1]
		t.levels[level] = make([]uint64, (len(children)+treeFanout-1)/treeFanout)
		for child, hash := range children {
			t.levels[level][child>>treeFanoutBits] += hash
		}
	}
	t.root = 0
	for _, hash := range t.levels[treeLevels-1] {
		t.root += hash
	}
}

// addToStanding takes in a change of the hash of an account's standing.
func (t *hashTree) addToStanding(o Ordinal, difference uint64) {
	block := int(o-1) / blockAccounts
	for block >= len(t.standings) {
		t.standings = append(t.standings, 0)
	}
	t.standings[block] += difference
	t.add(o, difference)
}

// withoutStandings returns what the root says of the attributes and balances in a range of blocks.
func (t *hashTree) withoutStandings(first, end int) uint64 {
	sum := t.root
	for block, hash := range t.levels[blockLevel] {
		if block < first || block >= end {
			sum -= hash
		} else if block < len(t.standings) {
			sum -= t.standings[block]
		}
	}
	return sum
}

func (t *hashTree) add(o Ordinal, difference uint64) {
	t.levels[0][(o-1)>>treeFanoutBits] += difference
	t.levels[1][(o-1)>>(2*treeFanoutBits)] += difference
	t.levels[2][(o-1)>>(3*treeFanoutBits)] += difference
	t.levels[treeLevels-1][(o-1)>>(4*treeFanoutBits)] += difference
	t.root += difference
}

// addsUp reports whether an account and its siblings add up to their parent, and so on up to the root.
func (a *Accounts) addsUp(l *Located) bool {
	node := int(l.ordinal-1) >> treeFanoutBits
	sum := l.sum + a.directory.sumAttributes(l.summed, min((node+1)*treeFanout, a.directory.count))
	for i := node * treeFanout; i < min((node+1)*treeFanout, a.directory.count); i++ {
		sibling := Ordinal(i + 1)
		sum += balanceHash(sibling, a.row(sibling).balance)
	}
	if !a.standings.empty() {
		sum += a.sumStandings(node)
	}
	for level, siblings := range a.tree.levels {
		if siblings[node] != sum {
			return false
		}
		node >>= treeFanoutBits
		if level < treeLevels-1 {
			siblings = siblings[node*treeFanout : min((node+1)*treeFanout, len(siblings))]
		}
		sum = 0
		for _, hash := range siblings {
			sum += hash
		}
	}
	return sum == a.tree.root
}

// sumStandings adds up the standings below a node of the first level. It finds all before it reads any, so that the cache misses overlap.
func (a *Accounts) sumStandings(node int) (sum uint64) {
	marked := make([]Ordinal, 0, treeFanout)
	for i := node * treeFanout; i < min((node+1)*treeFanout, a.directory.count); i++ {
		if o := Ordinal(i + 1); a.standings.has(a.row(o).standing()) {
			marked = append(marked, o)
		}
	}
	for _, o := range marked {
		sum += a.standings.at(a.row(o).standing()).hash(o)
	}
	return sum
}
