// Command headers is a lint check. It reports each if or switch statement whose
// header has a side effect, such as
//
//	if count++; count > limit {
//
// A reader who scans conditions misses such a statement, so it must have its own line.
// A header may declare variables with :=, or assign the error that it then tests.
//
//	go run ./internal/testing/headers FILE...
package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
)

func main() {
	files, failed := token.NewFileSet(), false
	for _, name := range os.Args[1:] {
		file, err := parser.ParseFile(files, name, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(2)
		}
		if ast.IsGenerated(file) {
			continue
		}
		for _, statement := range sideEffects(file) {
			fmt.Printf("%v: move this statement out of the header, to a line of its own\n", files.Position(statement.Pos()))
			failed = true
		}
	}
	if failed {
		os.Exit(1)
	}
}

// sideEffects returns the statements in a file's headers that are not allowed there.
func sideEffects(file *ast.File) (found []ast.Stmt) {
	for node := range ast.Preorder(file) {
		var init ast.Stmt
		switch node := node.(type) {
		case *ast.IfStmt:
			init = node.Init
		case *ast.SwitchStmt:
			init = node.Init
		case *ast.TypeSwitchStmt:
			init = node.Init
		}
		if init != nil && !allowed(init) {
			found = append(found, init)
		}
	}
	return found
}

func allowed(init ast.Stmt) bool {
	assignment, ok := init.(*ast.AssignStmt)
	if !ok {
		return false
	}
	last, ok := assignment.Lhs[len(assignment.Lhs)-1].(*ast.Ident)
	return assignment.Tok == token.DEFINE || ok && last.Name == "err"
}
