package wire

import (
	"reflect"
	"testing"
)

// A sample is a message as two releases know it. Only the later release walks the new fields.
type sample struct {
	count   uint16
	name    string
	inner   struct{ flag, newFlag bool }
	newID   [16]byte
	items   []int64
	newList []string
}

func (m *sample) walk(c *Codec, later bool) {
	Number(c, 1, &m.count)
	if later {
		ID(c, 2, &m.newID)
	}
	String(c, 3, &m.name, 8)
	c.Record(4, func() {
		c.Bool(1, &m.inner.flag)
		if later {
			c.Bool(2, &m.inner.newFlag)
		}
	})
	List(c, 5, &m.items, 3, func(field int, item *int64) { Number(c, field, item) })
	if later {
		c.Record(900, func() {
			List(c, 1, &m.newList, 3, func(field int, item *string) { String(c, field, item, 8) })
		})
	}
	c.End()
}

func (m sample) encode(later bool) []byte {
	c := Encoder(nil)
	m.walk(&c, later)
	return c.Encoded()
}

func decodeSample(b []byte, later bool) (m sample, err error) {
	c := Decoder(b)
	m.walk(&c, later)
	return m, c.Finish()
}

func samples() (earlier, later sample) {
	earlier = sample{count: 300, name: "name", items: []int64{-1, 0, 0}}
	earlier.inner.flag = true
	later = earlier
	later.inner.newFlag, later.newID, later.newList = true, [16]byte{15: 1}, []string{"", "\x00"}
	return earlier, later
}

func TestReleasesReadEachOthersMessages(t *testing.T) {
	earlier, later := samples()
	for _, sender := range []bool{false, true} {
		for _, receiver := range []bool{false, true} {
			want := earlier
			if sender && receiver {
				want = later
			}
			if got, err := decodeSample(later.encode(sender), receiver); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("later sender %t, later receiver %t: got %+v and %v, want %+v", sender, receiver, got, err, want)
			}
		}
	}
	if b := (sample{}).encode(true); len(b) != 1 {
		t.Errorf("a message of zeros takes %d bytes", len(b))
	}
}

func TestMalformedRecordsAreRejected(t *testing.T) {
	bad := map[string][]byte{
		"a number that does not fit": {5, 0x80, 0x80, 4, 0},
		"a field of the wrong type":  {6, 0, 0},
		"a repeated field":           {5, 1, 5, 1, 0},
		"fields out of order":        {14, 1, 'x', 5, 1, 0},
		"a tag without a type":       {8, 0},
		"a flag of 2":                {19, 5, 2, 0, 0},
		"a long string":              sample{name: "123456789"}.encode(false),
		"a long list":                sample{items: make([]int64, 4)}.encode(false),
		"a byte after the end":       {0, 0},
	}
	_, later := samples()
	whole := later.encode(true)
	for n := range whole {
		bad["a prefix "+string(whole[:n])] = whole[:n]
	}
	for name, b := range bad {
		for _, receiver := range []bool{false, true} {
			if m, err := decodeSample(b, receiver); err == nil {
				t.Errorf("%q decodes as %+v", name, m)
			}
		}
	}
}

func FuzzCodec(f *testing.F) {
	_, later := samples()
	f.Add(later.encode(true))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := decodeSample(b, true)
		if err != nil {
			return
		}
		if again, err := decodeSample(m.encode(true), true); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%+v came back as %+v: %v", m, again, err)
		}
		if _, err := decodeSample(m.encode(true), false); err != nil {
			t.Fatalf("an earlier release rejects %+v: %v", m, err)
		}
	})
}
