package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

// Each mutant is checked in the form in which it is built: in the schemata, or alone.
func TestEveryMutantAppliesAndCompiles(t *testing.T) {
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	texts, apart, err := combine(root, mutants)
	if err != nil {
		t.Error(err)
	}
	packages := listPackages(t, root)
	if err := typeCheck(packages, texts); err != nil {
		t.Error(err)
	}
	for _, m := range apart {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			texts, err := m.apply(root)
			if err := errors.Join(err, typeCheck(packages, texts)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNamesAreUniqueAndJudgesExist(t *testing.T) {
	seen := map[string]bool{}
	for _, m := range mutants {
		if seen[m.name] {
			t.Errorf("two mutants are named %s", m.name)
		}
		seen[m.name] = true
		if tests, _ := filepath.Glob(filepath.Join("../../..", m.judge(), "*_test.go")); len(tests) == 0 {
			t.Errorf("%s: %s has no tests", m.name, m.judge())
		}
	}
}

// A listedPackage is what "go list" says of a package.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles, Imports        []string
}

// listPackages returns the packages that mutants may change and those that they import, each after its imports.
func listPackages(t *testing.T, root string) (packages []listedPackage) {
	list := exec.CommandContext(t.Context(), "go", "list", "-pgo=off", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles,Imports", "./...")
	list.Dir, list.Stderr = root, t.Output()
	output, err := list.Output()
	if err != nil {
		t.Fatal(err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var p listedPackage
		if err := decoder.Decode(&p); err != nil {
			t.Fatal(err)
		}
		packages = append(packages, p)
	}
	return packages
}

// typeCheck checks the packages that have one of the given files, with the given text. For the
// packages that import those, it checks only the declarations.
func typeCheck(packages []listedPackage, texts map[string]string) (failures error) {
	files, checked := token.NewFileSet(), map[string]*types.Package{}
	compiled := importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) {
		i := slices.IndexFunc(packages, func(p listedPackage) bool { return p.ImportPath == path })
		if i < 0 {
			return nil, errors.New("no other code imports that package")
		}
		return os.Open(packages[i].Export)
	})
	config := types.Config{
		Error: func(err error) { failures = errors.Join(failures, err) },
		Importer: importerFunc(func(path string) (*types.Package, error) {
			if p := checked[path]; p != nil {
				return p, nil
			}
			return compiled.Import(path)
		}),
	}
	unchecked := len(texts)
	for _, p := range packages {
		mutated := slices.ContainsFunc(p.GoFiles, func(name string) bool { return texts[filepath.Join(p.Dir, name)] != "" })
		affected := slices.ContainsFunc(p.Imports, func(path string) bool { return checked[path] != nil })
		if unchecked == 0 || !mutated && !affected {
			continue
		}
		var syntax []*ast.File
		for _, name := range p.GoFiles {
			var text any // nil reads the file
			path := filepath.Join(p.Dir, name)
			if texts[path] != "" {
				text = texts[path]
				unchecked--
			}
			file, err := parser.ParseFile(files, path, text, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			syntax = append(syntax, file)
		}
		config.IgnoreFuncBodies = !mutated
		checked[p.ImportPath], _ = config.Check(p.ImportPath, files, syntax, nil) // config.Error has every error
	}
	return failures
}

type importerFunc func(path string) (*types.Package, error)

func (f importerFunc) Import(path string) (*types.Package, error) { return f(path) }
