package archived

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/postings"
)

// partBytes is the size of each part of a list but the last. No read of a list spans two parts.
const partBytes = 1 << 20

// Each format has directories of its own, so a builder takes no other format's lists for its own progress.
var partsDir = partsDirOf(ledger.EffectsFormat)

func partsDirOf(format int) string {
	if format == 0 {
		return "lists"
	}
	return fmt.Sprint("lists.", format)
}

func levelDir(level int) string { return partsDir + levelSuffix(level) }

func levelSuffix(level int) string {
	if level < 0 {
		return fmt.Sprint("-tail-", -level)
	}
	return fmt.Sprint("-", level)
}

func partName(a archive.Archive, d postings.Descriptor, part int64) string {
	return fmt.Sprintf("%s/%020d-%020d-%016x-%d", a.Dir(partsDir), d.Last, d.First, d.Stamp, part)
}

// A listName says where a list is.
type listName struct {
	postings.Descriptor
	log vsr.LogID
}

// listsFrom returns some of the first lists of a level that end at a position or later.
func listsFrom(ctx context.Context, a archive.Archive, level int, p order.Position) (found []postings.Descriptor, _ error) {
	names, err := a.Bucket.List(ctx, a.Dir(levelDir(level)), fmt.Sprintf("%020d", p), listedNames)
	for _, name := range names {
		if d, ok := postings.ParseDescriptor(name); ok {
			found = append(found, d)
		}
	}
	return found, err
}

func openList(ctx context.Context, a archive.Archive, d postings.Descriptor) *postings.List {
	return &postings.List{Descriptor: d, Fetch: func(offset int64, length int) ([]byte, error) {
		pages, err := readRange(ctx, a.Bucket, partName(a, d, offset/partBytes), offset%partBytes, int64(length))
		if errors.Is(err, bucket.ErrMissing) {
			err = postings.ErrDamaged
		}
		return pages, err
	}}
}

// List implements [history.Archive]. It prefers the widest list that is cached, and then the widest in the bucket.
func (r Reader) List(p order.Position) (*postings.List, error) {
	list := r.cachedList(p)
	for level := postings.Levels - 1; level >= narrowestLevel && list == nil; level-- {
		if err := r.cacheLists(level, p); err != nil {
			return nil, err
		}
		list = r.cachedList(p)
	}
	return list, nil
}

// cacheLists looks for lists in the archive that has a position's segment, which after a restore may be an earlier log's.
func (r Reader) cacheLists(level int, p order.Position) error {
	segment, err := r.locate(p)
	if err != nil {
		return err
	}
	lists, err := listsFrom(r.Context, archive.Archive{Bucket: r.Archive.Bucket, Log: segment.value}, level, p)
	if err == nil && len(lists) > 0 && segment.value != r.Archive.Log {
		lists = lists[:1]
		if last, err := r.locate(lists[0].Last); err != nil || last.value != segment.value {
			lists = nil // the list may have records that the restore has undone
		}
	}
	var entries []rangeEntry[listName]
	for _, d := range lists {
		if r.isVerified(segment.value, d.Range) {
			entries = append(entries, rangeEntry[listName]{d.Range, listName{d, segment.value}})
		}
	}
	r.Cache.lists[level-narrowestLevel].add(entries)
	return err
}

func (r Reader) cachedList(p order.Position) *postings.List {
	for level := postings.Levels - 1; level >= narrowestLevel; level-- {
		if entry, ok := r.Cache.listAt(level, p); ok && !r.Cache.isRejected(entry.value.Descriptor) {
			return openList(r.Context, archive.Archive{Bucket: r.cached().Bucket, Log: entry.value.log}, entry.value.Descriptor)
		}
	}
	return nil
}

// Reject implements [history.Archive].
func (r Reader) Reject(list *postings.List) error {
	err := r.confirmAbsence(r.checkMark)
	if err == nil {
		r.Cache.rejected.Add(list.Descriptor, struct{}{})
	}
	return err
}

// CheckLists reads the lists that end within a range, and returns a problem for each that is damaged or lacks a part.
func CheckLists(ctx context.Context, a archive.Archive, r archive.Range) (problems []error, _ error) {
	for level := narrowestLevel; level < postings.Levels; level++ {
		dir := a.Dir(levelDir(level))
		names, err := a.Bucket.List(ctx, dir, fmt.Sprintf("%020d", r.First), math.MaxInt)
		if err != nil {
			return problems, err
		}
		damaged := make([]bool, len(names))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(archive.Parallelism)
		for i, name := range names {
			if d, ok := postings.ParseDescriptor(name); ok && d.Last <= r.Last {
				group.Go(func() (err error) {
					damaged[i], err = isDamaged(ctx, a, d)
					return err
				})
			}
		}
		if err := group.Wait(); err != nil {
			return problems, err
		}
		for i, name := range names {
			if damaged[i] {
				problems = append(problems, fmt.Errorf("%s/%s: this posting list is damaged, which only slows old statements: "+
					"put its parts under %s back, or delete this object", dir, name, a.Dir(partsDir)))
			}
		}
	}
	return problems, nil
}

func isDamaged(ctx context.Context, a archive.Archive, d postings.Descriptor) (bool, error) {
	if err := openList(ctx, a, d).Check(partBytes / postings.PageBytes); !errors.Is(err, postings.ErrDamaged) {
		return false, err
	}
	pruned, err := a.InRecordedGap(ctx, d.Last) // a pruning may leave a descriptor without its parts
	return !pruned, err
}

// Prune deletes the lists that end before a position, in every format.
func Prune(ctx context.Context, a archive.Archive, before order.Position) error {
	var dirs []string
	for format := range ledger.EffectsFormat + 1 {
		for level := narrowestLevel; level < postings.Levels; level++ {
			dirs = append(dirs, a.Dir(partsDirOf(format)+levelSuffix(level)))
		}
		dirs = append(dirs, a.Dir(partsDirOf(format))) // last, so that no complete list lacks a part
	}
	for _, dir := range dirs {
		for more := true; more; {
			names, err := a.Bucket.List(ctx, dir, "", listedNames)
			names = names[:sort.SearchStrings(names, fmt.Sprintf("%020d", before))]
			for i := 0; i < len(names) && err == nil; i++ {
				err = a.Bucket.Delete(ctx, dir+"/"+names[i])
			}
			if err != nil {
				return err
			}
			more = len(names) == listedNames
		}
	}
	return nil
}
