package known

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const tree = "../.."

func find(t *testing.T) []Issue {
	t.Helper()
	issues, err := Find(tree)
	if err != nil {
		t.Fatal(err)
	}
	return issues
}

func TestTheReadmeNamesEveryMarkedTestAndNoOther(t *testing.T) {
	readme, err := os.ReadFile(filepath.Join(tree, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")

	issues := find(t)
	for _, issue := range issues {
		if !strings.Contains(section, "`"+issue.Test+"`") {
			t.Errorf("%s in %s is marked as a known issue, and the README does not name it", issue.Test, issue.Dir)
		}
	}
	for _, named := range regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(section, -1) {
		if !slices.ContainsFunc(issues, func(issue Issue) bool { return issue.Test == named[1] }) {
			t.Errorf("the README's known issues name %s, and no such test is marked as one", named[1])
		}
	}
}
