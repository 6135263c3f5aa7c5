//go:build !race

package membership

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"rowlock/lab/suite"
)

// TestPlantedBugsAreCaught weakens one rule at a time, in a copy of the source, and requires that some schedule fails.
// For some rules the schedules do not come upon the sequence that it takes, and a test that spells it out must fail instead.
// The go command that it runs would not use the race detector, so a build for that leaves it out.
func TestPlantedBugsAreCaught(t *testing.T) {
	suite.Long(t)
	for _, bug := range []struct{ name, file, old, new, want string }{
		{"a bare majority starts", "decide.go", "len(list.Nodes)-list.Majority()-1", "len(list.Nodes)-list.Majority()", "two groups|fences fall|setting is lost"},
		{"a move leaves out a node", "decide.go", "if list.Moving() {\n\t\treturn 0", "if list.Moving() {\n\t\treturn 1", "TestAPlanDuringAMoveLeavesOutNobody"},
		{"the first party's checkpoint is taken", "state.go", "(c.After(d.Checkpoint) ||", "(c.Cluster.Generation > d.Cluster.Generation ||", "setting is lost"},
		{"no epochs are skipped", "decide.go", "p.From.Epoch+record.EpochMargin", "p.From.Epoch", "fences fall"},
		{"one new party makes a cluster new", "decide.go", "return s.New }) >= list.Majority()", "return s.New }) >= 1", "fences fall"},
		{"a minority saves", "state.go", ">= c.Coordinators.Majority()", ">= c.Coordinators.Majority()-1", "fences fall|setting is lost"},
		{"idle coordinators save", "state.go", "s.Phase == Voting && s.Group == c.Cluster.Group && ", "", "fences fall|setting is lost"},
		{"a move need not be saved", "decide.go", "list.Version\n\t}) >= list.Majority()", "list.Version\n\t}) >= 0", "TestANewcomerWaitsUntilTheOldCoordinatorsHaveSavedTheMove"},
		{"the only coordinator is moved", "../record/coordinators.go", "case len(c.Nodes) == 1:", "case false:", "two groups"},
		{"a plan starts that only one party has saved", "decide.go", " && accepted > parties/2", "", "TestAPlanNeedsAMajorityThatCanSaveIt"},
		{"a party that cannot write holds the others up", "decide.go", "accepted+len(unsaved) == parties && ", "accepted == parties && ", "TestFullDisks"},
		{"a member outlives its quorum", "decide.go", "superseded || quorumIsDead(self, states)", "superseded", "not healed"},
		{"a move begins while a coordinator is unaware of the last", "move.go", "if !givenUp && ", "if false && !givenUp && ", "former: two groups"},
		{"only the one that is replaced can be unaware", "move.go", "return hasSaved(n, c, list.Version, states)", "return n != list.Move.From || hasSaved(n, c, list.Version, states)", "TestAMoveWaitsForEveryCoordinatorThatMissedTheLast"},
		{"an empty folder counts while a seed is silent", "decide.go", "&& len(unheard) > 0:", "&& false:", "former: two groups"},
		{"a higher generation outranks a finished move", "state.go", " || d.MissedMove(c)):", "):", "former: not given way"},
		{"an outranked member goes on", "decide.go", " && !s.Outranked", "", "TestAMemberStopsOnceItHearsOfAMoveThatItsGroupMissed"},
		{"a folder that is leaving makes up for an empty one", "decide.go", "count(list.Nodes, parties, func(s State) bool { return s.Disk.CaughtUp })", "count(list.All(), parties, func(s State) bool { return s.Disk.CaughtUp })", "TestTwoEmptyFoldersOfThreeWaitDuringAMoveToo"},
		{"any move may leave out the old coordinator", "decide.go", "target.Disk.SavedMove == list.Version", "target.Phase == Idle", "TestAPlanDuringAMoveLeavesOutNobody"},
		{"a finished move is forgotten", "state.go", "c.Coordinators.Version < d.savedList()", "false", "former: not given way"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			path, _ := filepath.Abs(bug.file)
			source, err := os.ReadFile(path)
			if err != nil || strings.Count(string(source), bug.old) != 1 {
				t.Fatalf("%s does not have %q exactly once (%v)", bug.file, bug.old, err)
			}
			changed, overlay := filepath.Join(t.TempDir(), filepath.Base(bug.file)), filepath.Join(t.TempDir(), "overlay.json")
			replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: changed}})
			os.WriteFile(overlay, replace, 0o600)
			os.WriteFile(changed, []byte(strings.Replace(string(source), bug.old, bug.new, 1)), 0o600)
			test, failure := "SeededSchedules", `seed \d+.*(`+bug.want+`).*`
			if want, ok := strings.CutPrefix(bug.want, "former: "); ok {
				test, failure = "FormerCoordinatorsReturn", `seed \d+.*(`+want+`).*`
			} else if strings.HasPrefix(bug.want, "Test") {
				test, failure = bug.want, "--- FAIL: "+bug.want
			}
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", test, ".", "-seeds", "30000",
				"-heal="+strconv.FormatBool(bug.want == "not healed")).CombinedOutput()
			found := regexp.MustCompile(failure).Find(out)
			t.Logf("%s", found)
			if found == nil {
				t.Errorf("it was not caught as %q:\n%s", bug.want, out)
			}
		})
	}
}
