package main

import (
	"fmt"
	"reflect"
	"strconv"

	"github.com/alecthomas/kong"
)

// asTyped replaces the parser's decoders that change what was typed. Those take a number with a
// leading zero for octal, and replace the bytes of a string that are not UTF-8.
func asTyped() []kong.Option {
	options := []kong.Option{
		kong.KindMapper(reflect.String, decoder(func(text string, target reflect.Value) error {
			target.SetString(text)
			return nil
		})),
		kong.NamedMapper("path", decoder(func(text string, target reflect.Value) error {
			target.SetString(kong.ExpandPath(text))
			return nil
		})),
	}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, decoder(setDecimal)))
	}
	return options
}

func decoder(set func(text string, target reflect.Value) error) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		token, err := ctx.Scan.PopValue(target.Kind().String())
		if err != nil {
			return err
		}
		return set(token.String(), target)
	}
}

func setDecimal(text string, target reflect.Value) error {
	bits := target.Type().Bits()
	if n, err := strconv.ParseInt(text, 10, bits); err == nil && target.CanInt() {
		target.SetInt(n)
	} else if n, err := strconv.ParseUint(text, 10, bits); err == nil && target.CanUint() {
		target.SetUint(n)
	} else {
		return fmt.Errorf("%q is not a whole number in decimal digits, or is out of range", text)
	}
	return nil
}

// BeforeApply refuses a repeated flag that takes one value, since the parser would keep only the last.
func (*verbs) BeforeApply(ctx *kong.Context) error {
	seen := map[*kong.Flag]bool{}
	for _, element := range ctx.Path {
		if flag := element.Flag; flag != nil && !flag.IsCumulative() {
			if seen[flag] {
				return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
			}
			seen[flag] = true
		}
	}
	return nil
}

// typedFlag returns a flag if it is on the command line, and nil if it is absent or only in a variable.
func typedFlag(ctx *kong.Context, name string) *kong.Flag {
	for _, element := range ctx.Path {
		if element.Flag != nil && element.Flag.Name == name {
			return element.Flag
		}
	}
	return nil
}
