package vsr

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A disk or an image may return from any era, and must then learn where the cluster's log left that era. So a replica
// keeps the start of every era. The latest eight are in every report. The older ones are sent only to a peer that needs them.

// OlderEras lists the starts that no longer fit in [EraStarts], oldest first. Any of them may be missing.
// It is a string of records of [EraStartBytes] each, so that a [HardState] can be copied and compared.
type OlderEras string

const (
	// EraStartBytes is the size of one record of [OlderEras].
	EraStartBytes = 28
	// MaxOlderEras bounds the list. It is enough for a cold start a day for 22 years.
	MaxOlderEras = 8192
)

func packEras(starts []EraStart) OlderEras {
	slices.SortFunc(starts, func(a, b EraStart) int { return cmp.Compare(a.Era, b.Era) })
	var b []byte
	for _, s := range starts[max(len(starts)-MaxOlderEras, 0):] {
		for _, field := range [...]uint64{uint64(s.Era), uint64(s.AfterIndex), uint64(s.AfterView)} {
			b = binary.LittleEndian.AppendUint64(b, field)
		}
		b = binary.LittleEndian.AppendUint32(b, s.Fingerprint)
	}
	return OlderEras(b)
}

// unpack returns the starts that match their checksums.
func (older OlderEras) unpack() (starts []EraStart) {
	le := binary.LittleEndian
	for b := []byte(older); len(b) >= EraStartBytes; b = b[EraStartBytes:] {
		if s := (EraStart{Era(le.Uint64(b)), Index(le.Uint64(b[8:])), View(le.Uint64(b[16:])), le.Uint32(b[24:])}); s.intact() {
			starts = append(starts, s)
		}
	}
	return starts
}

// eraStartsThrough returns the known starts of the eras up to a given one.
func (h *HardState) eraStartsThrough(era Era) []EraStart {
	starts := slices.Concat(h.Eras[:], h.OlderEras.unpack())
	return slices.DeleteFunc(starts, func(s EraStart) bool { return s.Era == 0 || s.Era > era || !s.intact() })
}

// addEraStarts records the starts of the eras that have none yet.
func (h *HardState) addEraStarts(starts ...EraStart) {
	older := h.OlderEras.unpack()
	isOlder := make(map[Era]bool, len(older))
	for _, start := range older {
		isOlder[start.Era] = true
	}
	for _, start := range starts {
		if isOlder[start.Era] {
			continue
		}
		if displaced := h.Eras.add(start); displaced.Era != 0 {
			older = append(older, displaced)
			isOlder[displaced.Era] = true
		}
	}
	h.OlderEras = packEras(older)
}

// dropErasAfter forgets the starts of the eras after a given one. It also mends the overlap that a crash may leave between the two lists.
func (h *HardState) dropErasAfter(era Era) {
	kept := h.eraStartsThrough(era)
	h.Eras, h.OlderEras = EraStarts{}, ""
	h.addEraStarts(kept...)
}

// KnownEras tells a peer which of its [OlderEras] the sender needs.
type KnownEras struct {
	Last   Era // the era of the sender's last commit
	Starts int // how many starts the sender knows
}

func (r *Replica) knownEras() KnownEras {
	if !r.usesEras() {
		return KnownEras{}
	}
	last := r.log.committed.View.Era()
	return KnownEras{Last: last, Starts: len(r.hardState.eraStartsThrough(last))}
}

// olderErasFor returns the starts of a peer's last era and of the next. It adds all earlier ones if the peer lacks any.
func (h *HardState) olderErasFor(peer KnownEras) OlderEras {
	if h.OlderEras == "" {
		return ""
	}
	lacksSome := peer.Starts < len(h.eraStartsThrough(peer.Last))
	return packEras(slices.DeleteFunc(h.OlderEras.unpack(), func(s EraStart) bool {
		return s.AfterView.Era() > peer.Last || s.Era < peer.Last && !lacksSome
	}))
}
