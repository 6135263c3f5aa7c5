// Package known finds the tests that are marked as expected to fail, with [suite.KnownIssue] or [suite.KnownIssueByTiming].
//
// Its own tests hold those and docs/known-issues.md to one list. With the tag "known" they also run each marked test:
//
//	go test -tags known -v ./lab/known
package known

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strings"
)

// An Issue is a function of a test file that has a mark.
type Issue struct {
	Test     string
	Dir      string
	ByTiming bool // it may pass by chance
}

// Find returns the issues in and below root.
func Find(root string) (issues []Issue, err error) {
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, decl := range file.Decls {
			if test, ok := decl.(*ast.FuncDecl); ok {
				if byTiming := calls(test, "suite.KnownIssueByTiming"); byTiming || calls(test, "suite.KnownIssue") {
					issues = append(issues, Issue{test.Name.Name, filepath.Dir(path), byTiming})
				}
			}
		}
		return nil
	})
	return issues, err
}

func calls(test *ast.FuncDecl, name string) bool {
	for node := range ast.Preorder(test) {
		if call, ok := node.(*ast.CallExpr); ok && types.ExprString(call.Fun) == name {
			return true
		}
	}
	return false
}
