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
			if text != "" { // which would mean the working directory
				text = kong.ExpandPath(text)
			}
			target.SetString(text)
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
// It also refuses an empty value, as from a script's unset variable, which would pass for an absent flag.
func (*verbs) BeforeApply(ctx *kong.Context) error {
	seen := map[*kong.Flag]bool{}
	for _, element := range ctx.Path {
		switch flag := element.Flag; {
		case flag == nil:
		case seen[flag] && !flag.IsCumulative():
			return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
		case isEmpty(ctx.Value(element)) && !freeText[flag.Name]:
			return fmt.Errorf("--%s is empty: give it a value, or leave it out", flag.Name)
		default:
			seen[flag] = true
		}
	}
	return nil
}

// freeText has the flags whose values may be empty.
var freeText = map[string]bool{"memo": true, "reference": true}

func isEmpty(value reflect.Value) bool {
	value = reflect.Indirect(value)
	return (value.Kind() == reflect.String || value.Kind() == reflect.Slice) && value.Len() == 0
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
