package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// switchVariable is the environment variable that names the active mutant.
const switchVariable = "LEDGERLOG_MUTANT"

// schemata hold many mutants in one program, so that one build serves them all (Untch, Offutt and
// Harrold, 1993). Each mutated function is copied to the end of its file, and the original begins by
// calling that copy if switchVariable names the mutant. No line of the original moves.
type schemata struct {
	root  string
	files map[string]*switchedFile // by path
}

// A switchedFile is a source file, and what the schemata add to it.
type switchedFile struct {
	*source
	calls  map[int]string // the calls of the copies, by the offset of the original's body
	copies []string
}

var errNotSwitchable = errors.New("the mutant changes more than the bodies of functions")

// add adds a mutant, or returns an error and changes nothing.
func (s *schemata) add(m mutant) error {
	texts, err := m.apply(s.root)
	if err != nil {
		return err
	}
	mutated := map[*switchedFile]*source{}
	for path, text := range texts {
		file, err := s.open(path)
		if err != nil {
			return err
		}
		if mutated[file], err = parseSource(path, text); err != nil {
			return err
		}
		if !slices.Equal(file.outline, mutated[file].outline) {
			return errNotSwitchable
		}
	}
	for file, source := range mutated {
		for i, function := range source.functions {
			if source.of(function.Body) != file.of(file.functions[i].Body) {
				file.addCopy(m.name, source, i)
			}
		}
	}
	return nil
}

func (s *schemata) open(path string) (*switchedFile, error) {
	if s.files[path] == nil {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		source, err := parseSource(path, string(text))
		if err != nil {
			return nil, err
		}
		s.files[path] = &switchedFile{source: source, calls: map[int]string{}}
	}
	return s.files[path], nil
}

// texts returns the text of each file that holds a mutant, by path.
func (s *schemata) texts() map[string]string {
	texts := map[string]string{}
	for path, file := range s.files {
		if len(file.copies) == 0 {
			continue
		}
		text := file.text
		for _, at := range slices.Backward(slices.Sorted(maps.Keys(file.calls))) {
			text = text[:at] + file.calls[at] + text[at:]
		}
		at := file.offset(file.syntax.Name.End())
		texts[path] = text[:at] + `; import mutantos "os"` + text[at:] + strings.Join(file.copies, "")
	}
	return texts
}

// addCopy adds the i'th function of a mutated source. The copy's line directive makes the compiler
// name the mutant in any error.
func (f *switchedFile) addCopy(mutant string, mutated *source, i int) {
	original, function := f.functions[i], mutated.functions[i]
	name := identifier(fmt.Sprintf("mutant_%s_%s_%d", mutant, f.name, i))
	f.copies = append(f.copies, fmt.Sprintf("\nvar is_%s = mutantos.Getenv(%q) == %q\n//line mutant %[3]s:1\n%s%[1]s%[5]s\n",
		name, switchVariable, mutant, mutated.between(function.Pos(), function.Name.Pos()), mutated.between(function.Name.End(), function.End())))

	call := name
	if original.Recv != nil {
		call = "(" + f.arguments(original.Recv) + ")." + call
	}
	if original.Type.TypeParams != nil {
		call += "[" + f.arguments(original.Type.TypeParams) + "]"
	}
	call += "(" + f.arguments(original.Type.Params) + ")"
	if original.Type.Results.NumFields() > 0 {
		call = "return " + call
	} else {
		call += "; return"
	}
	f.calls[f.offset(original.Body.Lbrace)+1] += fmt.Sprintf("if is_%s { %s };", name, call)
}

// arguments returns the arguments that pass a function's parameters on. A parameter with no name
// becomes a zero value, since the copy can't use that parameter either.
func (s *source) arguments(parameters *ast.FieldList) string {
	var arguments []string
	for _, field := range parameters.List {
		_, variadic := field.Type.(*ast.Ellipsis)
		for i := range max(len(field.Names), 1) {
			named := field.Names != nil && field.Names[i].Name != "_"
			switch {
			case named && variadic:
				arguments = append(arguments, field.Names[i].Name+"...")
			case named:
				arguments = append(arguments, field.Names[i].Name)
			case !variadic:
				arguments = append(arguments, "*new("+s.of(field.Type)+")")
			}
		}
	}
	return strings.Join(arguments, ", ")
}

// identifier replaces each character that an identifier can't hold.
func identifier(text string) string {
	return regexp.MustCompile(`\W`).ReplaceAllString(text, "_")
}

// A source is a parsed file.
type source struct {
	name, text string
	syntax     *ast.File
	functions  []*ast.FuncDecl // those with a body
	outline    []string        // every declaration, less the bodies of functions
}

func parseSource(path, text string) (*source, error) {
	syntax, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	s := &source{name: filepath.Base(path), text: text, syntax: syntax}
	for _, declaration := range syntax.Decls {
		end := declaration.End()
		if function, ok := declaration.(*ast.FuncDecl); ok && function.Body != nil {
			s.functions, end = append(s.functions, function), function.Body.Pos()
		}
		s.outline = append(s.outline, s.between(declaration.Pos(), end))
	}
	return s, nil
}

func (s *source) offset(p token.Pos) int            { return int(p - s.syntax.FileStart) }
func (s *source) between(from, to token.Pos) string { return s.text[s.offset(from):s.offset(to)] }
func (s *source) of(node ast.Node) string           { return s.between(node.Pos(), node.End()) }

// combine puts as many of the mutants as it can into schemata. It returns the text of the files
// that change, and the mutants that need a build of their own.
func combine(root string, chosen []mutant) (texts map[string]string, apart []mutant, err error) {
	s := schemata{root: root, files: map[string]*switchedFile{}}
	for _, m := range chosen {
		failure := errNotSwitchable
		dropsSwitch := strings.HasPrefix(m.judge(), "./cmd/") // the commands' scripts start each process with a clean environment
		if !m.alone && !dropsSwitch {
			failure = s.add(m)
		}
		if errors.Is(failure, errNotSwitchable) {
			apart = append(apart, m)
		} else if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", m.name, failure))
		}
	}
	return s.texts(), apart, err
}
