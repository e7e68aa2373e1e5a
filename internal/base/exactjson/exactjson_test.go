package exactjson

import (
	"math"
	"reflect"
	"testing"
	"time"
)

type inner struct {
	Position uint64 `json:"position"`
	Slot     int    `json:"slot"`
}

type sample struct {
	inner
	Memo    string           `json:"memo"`
	Age     *time.Duration   `json:"age_ns,omitempty"`
	Missing *int64           `json:"missing"`
	Counts  [2]int64         `json:"counts"`
	Sites   map[string]inner `json:"sites"`
	Peers   []*inner         `json:"peers"`
	Bytes   []byte           `json:"bytes"`
	Loss    float64
	Balance int64
}

func TestEverySixtyFourBitIntegerIsAStringAndComesBackExactly(t *testing.T) {
	value := sample{
		inner: inner{math.MaxUint64, 3}, Memo: `"position":1,\`, Age: new(time.Duration(1<<53 + 1)), Counts: [2]int64{0, -1},
		Sites: map[string]inner{"7": {1, 2}}, Peers: []*inner{}, Bytes: []byte{1}, Loss: 0.5, Balance: math.MinInt64,
	}
	const want = `{"position":"18446744073709551615","slot":3,"memo":"\"position\":1,\\","age_ns":"9007199254740993","missing":null,` +
		`"counts":["0","-1"],"sites":{"7":{"position":"1","slot":2}},"peers":[],"bytes":"AQ==","Loss":0.5,"Balance":"-9223372036854775808"}`
	text, err := Marshal(value)
	if err != nil || string(text) != want {
		t.Fatalf("got %s, %v", text, err)
	}
	var back sample
	if err := Unmarshal(text, &back); err != nil || !reflect.DeepEqual(back, value) {
		t.Errorf("got %+v, %v", back, err)
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(`{ "position": 1, "new": [{"a": {}}], "peers": [null, {"position": "2"}], "counts": "x" }`)
	f.Add(`7`)
	f.Fuzz(func(t *testing.T, text string) {
		var first, second sample
		if Unmarshal([]byte(text), &first) != nil {
			return
		}
		again, _ := Marshal(first)
		if err := Unmarshal(again, &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
