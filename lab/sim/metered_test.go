//go:build !race

package sim

import (
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rowlock/lab/planted"
	"rowlock/lab/suite"
)

// TestNoStepIsAsLargeAsItsInput runs the large scenarios of package world, and some seeds, in a build that counts work.
// The go command that it runs would not use the race detector, so a build for that leaves it out.
func TestNoStepIsAsLargeAsItsInput(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	out, err := runMetered(t, map[string]string{}, "^TestLarge|^TestEveryPromiseHolds$", "./world", ".", "../../internal/core/held")
	if err != nil || strings.Contains(out, "SKIP") {
		t.Fatalf("%v\n%s", err, out)
	}
	t.Log(out)
}

func TestTheGrantOfAHugeCallIsAShortStep(t *testing.T) {
	suite.KnownIssue(t)
	if out, err := runMetered(t, map[string]string{}, "^TestTheLastFrameOfAHugeCallLooksAtFewKeys$", "../../internal/core/held"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestABreakUnderManyTransactionsIsAShortStep(t *testing.T) {
	suite.KnownIssue(t)
	if out, err := runMetered(t, map[string]string{}, "^TestAClientOfManyHoldersLosesItsConnection$", "./world"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// runMetered runs tests in a metered build, in which the given sources stand in for those on disk.
func runMetered(t *testing.T, sources map[string]string, tests string, packages ...string) (string, error) {
	for _, dir := range []string{"held", "packed", "locktable", "list", "heap", "intervals", "deadlock/edges", "deadlock/search", "owner", "holder"} {
		dir, _ = filepath.Abs(filepath.Join("../../internal/core", dir))
		files, _ := filepath.Glob(filepath.Join(dir, "*.go"))
		for _, path := range files {
			if !strings.HasSuffix(path, "_test.go") {
				sources[path] = instrument(t, cmp.Or(sources[path], read(t, path)))
			}
		}
	}
	meter, _ := filepath.Abs("meter/meter.go")
	sources[meter] = strings.Replace(read(t, meter), "const On = false", "const On = true", 1)
	args := []string{"test", "-overlay", planted.Overlay(t, sources), "-vet=off", "-count=1", "-v", "-cpu=1", "-run", tests}
	out, err := exec.CommandContext(t.Context(), "go", append(args, packages...)...).CombinedOutput()
	return string(out), err
}

// These go through a slice without calling back, so their first argument is counted.
var scanners = []string{"Clone", "Compact", "Contains", "Equal", "Index", "Max", "Min", "Reverse", "Sort"}

// instrument returns source with a count at the top of every function and loop. Each line keeps its number.
func instrument(t *testing.T, source string) string {
	file, err := parser.ParseFile(token.NewFileSet(), "", source, 0)
	if err != nil {
		t.Fatal(err)
	}
	added := map[token.Pos]string{file.Name.End(): `; import "rowlock/lab/sim/meter"`}
	count := func(body *ast.BlockStmt) { added[body.Lbrace+1] += "meter.Add(1);" }
	for n := range ast.Preorder(file) {
		switch n := n.(type) {
		case *ast.FuncDecl:
			if file.Name.Name != "packed" { // a key there takes dozens of calls that the compiler inlines, of about a nanosecond each
				count(n.Body)
			}
		case *ast.FuncLit:
			count(n.Body)
		case *ast.ForStmt:
			count(n.Body)
		case *ast.RangeStmt:
			count(n.Body)
		case *ast.CallExpr:
			if name, ok := strings.CutPrefix(source[n.Fun.Pos()-1:n.Fun.End()-1], "slices."); ok && slices.Contains(scanners, name) {
				added[n.Args[0].Pos()] += "meter.Each("
				added[n.Args[0].End()] += ")"
			}
		}
	}
	var out strings.Builder
	for i := range len(source) {
		out.WriteString(added[token.Pos(i+1)])
		out.WriteByte(source[i])
	}
	return out.String() + "\nvar _ = meter.On\n" // for a file that has nothing to count
}

func read(t *testing.T, path string) string {
	b, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}
