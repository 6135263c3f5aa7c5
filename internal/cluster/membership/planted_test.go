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
		{"a pledged disk takes what it is told", "state.go", "} else if s.Pledged() {", "} else if false {", "pairs: vouch wrongly"},
		{"a pledge ends without the partner's word", "pair.go", "case !answered:\n", "case !answered:\n\t\ts.Pledge = Pledge{}\n", "pairs: vouch wrongly"},
		{"a pledge ends while it is trusted", "pair.go", "if !partner.offersTo(s) && partner.Trust.In != s.Party() {", "if true {", "pairs: vouch wrongly"},
		{"a trust outlasts the partner's member", "pair.go", "!slices.Contains(s.Voters, s.Trust.In) || ", "", "pairs: vouch wrongly"},
		{"a trust outlasts a newcomer's learner", "pair.go", " || slices.ContainsFunc(s.Learners, s.isOffTheList)", "", "pairs: vouch wrongly"},
		{"a trust outlasts a plan of three", "pair.go", "if len(p.Parties) != 2 {", "if false {", "TestATrustEndsOnceOthersCouldGoOnWithoutIt"},
		{"a trust outlasts a join", "state.go", "\ts.Trust = Trust{}\n", "", "TestATrustEndsOnceOthersCouldGoOnWithoutIt"},
		{"a pair leaves out one that missed a move", "pair.go", " && !record.Among(c.Moved.Unaware, addr)", "", "TestWhoVouchesAfterAMove"},
		{"the last move's newcomer vouches", "pair.go", " && s.Node.Addr != c.Moved.To", "", "former: vouch wrongly"},
		{"a move that left no record is taken for none", "pair.go", " && c.Moved.Explains(list)", "", "TestWhoVouchesAfterAMove"},
		{"one that made no pledge is trusted", "pair.go", "case partner.offersTo(s) && partner.Party()", "case partner.Party()", "pairs: vouch wrongly"},
		{"any move may leave out the old coordinator", "decide.go", "target.Disk.SavedMove == list.Version", "target.Phase == Idle", "TestAPlanDuringAMoveLeavesOutNobody"},
		{"a pair keeps its dead group", "decide.go", "case pairCanStartAfresh(self, states):", "case false:", "TestPairs"},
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
			} else if want, ok := strings.CutPrefix(bug.want, "pairs: "); ok {
				test, failure = "TestPairs", `seed \d+.*(`+want+`).*`
			} else if strings.HasPrefix(bug.want, "Test") {
				test, failure = bug.want, "--- FAIL: "+bug.want
			}
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", test, ".", "-seeds", "30000",
				"-trusts="+strconv.FormatBool(strings.HasSuffix(bug.want, "vouch wrongly")),
				"-heal="+strconv.FormatBool(bug.want == "not healed" || bug.want == "TestPairs")).CombinedOutput()
			found := regexp.MustCompile(failure).Find(out)
			t.Logf("%s", found)
			if found == nil {
				t.Errorf("it was not caught as %q:\n%s", bug.want, out)
			}
		})
	}
}
