package cacheline

import (
	"reflect"
	"unsafe"
)

const (
	lineBytes = 64
	// maxSliceBytes is how much of a buffer a small message fills.
	maxSliceBytes = 320
)

// A Footprint lists the memory that some piece of work touches, such as a call on one connection. If that memory is cold,
// the work meets one miss after another as it follows pointers. [Footprint.Prefetch] makes those misses overlap.
//
// A Footprint is only a hint, so what does not fit is left out. The zero value is empty.
type Footprint struct {
	spans [24]Address // the first line of each, plus its number of lines; zero after the last
}

// Add lists what each pointer points to, and what each function has captured.
func (f *Footprint) Add(pointers ...any) {
	for _, p := range pointers {
		target, size := Address((*[2]unsafe.Pointer)(unsafe.Pointer(&p))[1]), uintptr(1) // an interface's second word
		if t := reflect.TypeOf(p); t != nil && t.Kind() == reflect.Pointer {
			size = t.Elem().Size()
		}
		f.add(target, size)
	}
}

// AddBehind lists all that can be reached from some fields of a struct, which may be private to a library.
// It ignores a field that does not exist. Nothing may change the fields meanwhile, and they must lead to no cycle.
func (f *Footprint) AddBehind(pointer any, fields ...[]string) {
	for _, path := range fields {
		v := reflect.ValueOf(pointer).Elem()
		for _, name := range path {
			if v.Kind() == reflect.Struct {
				v = v.FieldByName(name)
			}
		}
		f.follow(v)
	}
}

func (f *Footprint) follow(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		f.add(Address(v.Pointer()), v.Type().Elem().Size())
		f.follow(v.Elem())
	case reflect.Interface:
		f.follow(v.Elem())
	case reflect.Slice:
		f.add(Address(v.Pointer()), min(uintptr(v.Cap())*v.Type().Elem().Size(), maxSliceBytes))
	case reflect.Struct:
		for i := range v.NumField() {
			f.follow(v.Field(i))
		}
	default:
	}
}

func (f *Footprint) add(start Address, bytes uintptr) {
	if start == 0 || bytes == 0 {
		return
	}
	first := start &^ (lineBytes - 1)
	lines := min((start+Address(bytes)-first+lineBytes-1)/lineBytes, lineBytes-1)
	for i, span := range f.spans {
		if span == 0 {
			f.spans[i] = first + lines
			return
		}
	}
}

// Lines appends the address of each line in the footprint.
func (f *Footprint) Lines(to []Address) []Address {
	for _, span := range f.spans {
		for i := range span % lineBytes {
			to = append(to, span&^(lineBytes-1)+i*lineBytes)
		}
	}
	return to
}

// Prefetch starts to load the whole footprint.
func (f *Footprint) Prefetch() {
	if f.spans[0] != 0 {
		PrefetchForWrite(f.Lines(make([]Address, 0, 128)))
	}
}
