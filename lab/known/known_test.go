package known

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	tree = "../.."
	page = "docs/known-issues.md"
)

func find(t *testing.T) []Issue {
	t.Helper()
	issues, err := Find(tree)
	if err != nil {
		t.Fatal(err)
	}
	return issues
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(tree, path))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// captured returns what the pattern's first group matches in text, sorted and once each.
func captured(pattern, text string) (all []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		all = append(all, match[1])
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func TestTheKnownIssuesNameEveryMarkedTestAndNoOther(t *testing.T) {
	issues, named := find(t), captured("`(Test\\w+)`", read(t, page))
	for _, issue := range issues {
		if !slices.Contains(named, issue.Test) {
			t.Errorf("%s in %s is marked as a known issue, and %s does not name it", issue.Test, issue.Dir, page)
		}
	}
	for _, test := range named {
		if !slices.ContainsFunc(issues, func(issue Issue) bool { return issue.Test == test }) {
			t.Errorf("%s names %s, and no such test is marked as a known issue", page, test)
		}
	}
}

func TestTheKnownIssuesAndTheReadmeAgreeWithTheJournalsOpenBugs(t *testing.T) {
	_, index, _ := strings.Cut(read(t, "journal/bugs/README.md"), "\n## Open")
	index, _, _ = strings.Cut(index, "\n## ")
	open, linked := captured(`\]\(([\w-]+\.md)\)`, index), captured(`journal/bugs/([a-z][\w-]+\.md)`, read(t, page))
	for _, bug := range slices.Concat(open, linked) {
		if isOpen, isLinked := slices.Contains(open, bug), slices.Contains(linked, bug); isOpen != isLinked {
			t.Errorf("%s is open in the journal: %t, and linked from %s: %t", bug, isOpen, page, isLinked)
		}
	}
	if want := fmt.Sprintf("\n%d bugs are open.", len(open)); !strings.Contains(read(t, "README.md"), want) {
		t.Errorf("the README does not say %q", want)
	}
}
