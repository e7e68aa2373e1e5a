package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// A Size is a number of bytes, written as 1048576, "64MiB" or "1.5 TB".
type Size int64

// units lists the suffixes of a Size. "B" comes last, because every other suffix ends in it.
var units = []struct {
	suffix string
	bytes  int64
}{
	{"TiB", 1 << 40},
	{"GiB", 1 << 30},
	{"MiB", 1 << 20},
	{"KiB", 1 << 10},
	{"TB", 1e12},
	{"GB", 1e9},
	{"MB", 1e6},
	{"KB", 1e3},
	{"B", 1},
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Size) UnmarshalText(text []byte) error {
	number, scale := string(text), int64(1)
	for _, unit := range units {
		if rest, ok := strings.CutSuffix(number, unit.suffix); ok {
			number, scale = strings.TrimSpace(rest), unit.bytes
			break
		}
	}
	value, err := strconv.ParseFloat(number, 64)
	value *= float64(scale)
	if exact := value >= 0 && value <= 1<<53; err != nil || !exact {
		return fmt.Errorf(`%q is not a size; write one such as "64MiB" or "2TB"`, text)
	}
	*s = Size(math.Round(value))
	return nil
}

// MarshalText implements [encoding.TextMarshaler].
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// String is exact: it uses the unit that gives the smallest whole number.
func (s Size) String() string {
	best := units[len(units)-1]
	for _, unit := range units {
		if s != 0 && int64(s)%unit.bytes == 0 && unit.bytes > best.bytes {
			best = unit
		}
	}
	return strconv.FormatInt(int64(s)/best.bytes, 10) + best.suffix
}

// A SizeWithUnit is a [Size] that must have a unit, unless it is 0. It is for limits that delete
// data, where writing "2" instead of "2TB" would delete almost everything.
type SizeWithUnit Size

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *SizeWithUnit) UnmarshalText(text []byte) error {
	if number, err := strconv.ParseFloat(string(text), 64); err == nil && number != 0 {
		return fmt.Errorf(`%q has no unit; write a size such as "64MiB" or "2TB", or 0 for no limit`, text)
	}
	return (*Size)(s).UnmarshalText(text)
}

// MarshalText implements [encoding.TextMarshaler].
func (s SizeWithUnit) MarshalText() ([]byte, error) { return Size(s).MarshalText() }

// A Duration is written as "250ms" or "36h". It is a struct so that the decoder refuses a bare
// number, whose unit would be ambiguous.
type Duration struct{ time.Duration }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) error {
	value, err := time.ParseDuration(string(text))
	if err != nil || value < 0 {
		return fmt.Errorf(`%q is not a duration; write one such as "250ms" or "36h"`, text)
	}
	d.Duration = value
	return nil
}

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// A Wait is a positive duration, or "forever". The zero Wait is one that is not set.
type Wait struct {
	Limit   time.Duration
	Forever bool
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (w *Wait) UnmarshalText(text []byte) error {
	limit, err := time.ParseDuration(string(text))
	if string(text) != "forever" && (err != nil || limit <= 0) {
		return fmt.Errorf(`%q is not a wait; write one such as "5m", or "forever"`, text)
	}
	*w = Wait{Limit: limit, Forever: string(text) == "forever"}
	return nil
}

// MarshalText implements [encoding.TextMarshaler].
func (w Wait) MarshalText() ([]byte, error) {
	if w.Forever {
		return []byte("forever"), nil
	}
	return []byte(w.Limit.String()), nil
}
