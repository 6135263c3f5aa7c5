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
	schedules := map[string]string{"former": "FormerCoordinatorsReturn", "forced": "ForcedRecoveriesThatRace", "init": "InitsThatRace",
		"away": "SeatsThatMoveAway", "losses": "OneGroupOutlivesTheLoss", "folders": "OneGoodFolder", "absent": "CopiesWaitFor", "minority": "RestartsBesideASilentMinority",
		"turns": "StopsWhileTheSilentMinorityChanges", "rejoin": "PlansThatComeDuringARejoin", "stops": "StopsJustAfterTheSilentMinority"}
	// The search begins where it last found these, which are rare. It goes on from there if the schedules have changed.
	first := map[string]int{"one of three folders may be empty": 1964, "the only coordinator is moved": 2912, "a steward ends a move that is not saved": 398,
		"a party accepts though it has promised another init": 2317,
		"an init that has been superseded takes effect":       976, "a bare majority of the keepers starts": 1964,
		"a bare majority of the coordinators starts": 584, "a restarted coordinator counts as a survivor": 584,
		"a witness does not save the record of the one that leaves": 862, "a node that accepts a plan as it rejoins stays a survivor": 689}
	for _, bug := range []struct{ name, file, old, new, want string }{
		{"a bare majority of the coordinators starts", "quorum.go", "len(list.Nodes)-list.Majority()-1", "len(list.Nodes)-list.Majority()", "turns: two groups"},
		{"a restarted coordinator counts as a survivor", "quorum.go", "s.Seated != 0 && s.Seated == list.Version", "true", "turns: two groups"},
		{"the absent have no voters", "plan.go", `p.Voters = append(p.Voters, Voter{n.Peer, fmt.Sprint("absent", i)})`, "_ = i", "minority: two groups"},
		{"an old folder takes part in a hand-over", "handover.go", "s.HasRead && s.Disk.Counts()", "s.Disk.Counts()", "stops: fences fall|setting is lost"},
		{"a witness does not save the record of the one that leaves", "plan.go", "s.Learn(p.First), nil // the one", "s, nil // the one", "stops: fences fall|setting is lost"},
		{"a node that accepts a plan as it rejoins stays a survivor", "state.go", "s.Phase == Idle || s.Phase == Accepted {\n\t\ts.Seated", "s.Phase == Idle {\n\t\ts.Seated", "rejoin: counts as a survivor"},
		{"a hand-over outlasts another plan", "plan.go", "p.Handover == nil || !p.Handover.isWith(s)", "false", "TestAHandoverEndsOnceAnotherGroupMayStart"},
		{"a bare majority of the keepers starts", "quorum.go", "(keepers+1)/2+1", "keepers/2+1", "fences fall|setting is lost"},
		{"empty folders count", "disk.go", "return d.Filled && d.Cluster.ID ==", "return d.Cluster.ID ==", "former: two groups"},
		{"a start waits for no silent keeper", "quorum.go", "2*vouchers(c, list, states) < len(list)", "vouchers(c, list, states) < 0", "folders: two groups|fences fall|setting is lost"},
		{"one process vouches for all", "quorum.go", "2*vouchers(c, list, states) < len(list)", "vouchers(c, list, states) < 1", "folders: two groups|fences fall|setting is lost"},
		{"a start waits for no absent keeper", "quorum.go", "list, c.Keepers.Absent)", "list)", "absent: two groups|fences fall|setting is lost"},
		{"one of three folders may be empty", "quorum.go", "min((keepers+1)/2+1, keepers)", "min((keepers+1)/2+1, max(keepers-1, 1))", "fences fall|setting is lost"},
		{"a minority saves", "quorum.go", "<= len(list)/2", "< len(list)/2", "fences fall|setting is lost"},
		{"the new keepers alone save a change of keepers", "../record/keepers.go", "{k.Nodes, k.Old}", "{k.Nodes}", "TestAChangeOfKeepersTakesMajoritiesOfBothListsAndAllOfThree"},
		{"two of three keepers change the keepers", "steward.go", "len(list) == 3 &&", "false &&", "TestAChangeOfKeepersTakesMajoritiesOfBothListsAndAllOfThree"},
		{"a folder counts under a list that it has left", "quorum.go", "d.Keepers.Version == c", "d.Keepers.Version >= c", "TestAFolderCountsOnlyUnderItsOwnListOfKeepers"},
		{"a keeper saves below its promise", "disk.go", "d.Filled && d.Promised <= max(d.Cluster.Generation, d.Lifted)", "d.Filled", "TestAKeeperThatHasPromisedSavesNothingForAnEarlierGroup"},
		{"a read from before a promise lifts it", "state.go", "before.generation()", "s.Disk.generation()", "TestAKeeperThatHasPromisedSavesNothingForAnEarlierGroup"},
		{"hearsay fills an empty folder", "disk.go", "Founding: d.Founding}", "Founding: d.Founding, Filled: true}", "TestOnlyAReadThroughAQuorumFillsAnEmptyFolder"},
		{"a party accepts though its attempt has changed", "plan.go", ":= sameAttempt && s.Phase == Idle &&", ":= s.Phase == Idle &&", "TestNoPlanGoesOnWithAPartyThatHasChanged"},
		{"a party accepts though its folder has changed", "plan.go", " && p.covers(s.Known())", "", "TestNoPlanGoesOnWithAPartyThatHasChanged"},
		{"a group starts before its first record is saved", "plan.go", "if !isKept(p.First, took) {", "if false {", "TestNoMemberStartsBeforeAMajorityHaveSavedItsFirstRecord"},
		{"a plan starts that only one party has saved", "plan.go", "case !byMajorities(p.From.Keepers, filled, hasSaved):", "case len(filled) == 0:", "TestAPlanNeedsAMajorityThatCanSaveIt"},
		{"a party that cannot write holds the others up", "plan.go", "case !byMajorities(p.From.Keepers, filled, hasSaved):", "case count(p.From.Keepers.All(), took, hasSaved) < len(filled):", "TestFullDisks"},
		{"the first party's checkpoint is taken", "disk.go", "(c.After(d.Checkpoint) ||", "(c.Cluster.Generation > d.Cluster.Generation ||", "TestNoPlanGoesOnWithAPartyThatHasChanged"},
		{"no epochs are skipped", "plan.go", "c.Cluster.Floor += record.EpochMargin", "", "fences fall"},
		{"a recovery needs no quorum of keepers", "commands.go", "!hasFolders(latest, parties)", "false", "TestWhenARecoveryIsForced"},
		{"a recovery leaves out a silent coordinator", "commands.go", "silent(record.Union(latest.Coordinators.All(), awaited(latest, parties), p.Earlier), parties)", "nil", "TestWhenARecoveryIsForced"},
		{"a forced recovery leaves out a silent keeper", "commands.go", "silent(consulted, parties)", "silent(record.Union(latest.Coordinators.All(), p.Earlier), parties)", "forced: two groups"},
		{"a forced recovery forgets one that has failed", "plan.go", "s.Disk.Founding = p.Founding", "s.Disk.Founding = Founding{ID: p.Founding.ID, Generation: p.Generation}", "forced: two groups"},
		{"an init goes on beside a silent seed", "commands.go", "answer, ok := answers[seed]\n\t\t\tif !ok {", "answer, ok := answers[seed]\n\t\t\tif !ok {\ncontinue", "init: two clusters"},
		{"an init forgets one that has failed", "plan.go", "s.Disk.Founding = p.Founding", "s.Disk.Founding = Founding{ID: p.Founding.ID, Generation: p.Generation}", "init: two clusters"},
		{"an init that has been superseded takes effect", "plan.go", "(stands || ", "(stands || true || ", "init: two clusters"},
		{"a party accepts though it has promised another init", "plan.go", "if d.Founding != nil && len", "if false && len", "init: two clusters"},
		{"a new ID ends every promise", "disk.go", "Promised: d.Promised, Founding: d.Founding}", "}", "TestAPromiseOutlivesTheNewsOfTheClusterThatItsPlanStartsFrom"},
		{"a move leaves out any one node", "quorum.go", "len(without(left, []record.Node{cmp.Or(list.Move.From, list.Move.To)})) == 0", "len(left) <= cmp.Or(1)", "TestAPlanDuringAMoveLeavesOutOnlyTheOldCoordinator"},
		{"the old coordinators need not have a move", "decide.go", "hasMove) > len(list.Before())/2", "hasMove) >= 0", "TestANewcomerWaitsUntilTheOldCoordinatorsHaveSavedTheMove"},
		{"the keepers need not have a move", "decide.go", "byMajorities(c.Keepers, states, keepsMove) &&", "keepsMove != nil &&", "TestANewcomerWaitsUntilTheKeepersHaveSavedTheMove"},
		{"the only coordinator is moved", "../record/coordinators.go", "case len(c.Nodes) == 1:", "case false:", "two groups"},
		{"a steward ends a move that is not saved", "seats.go", "hasNoNewcomer && moveIsSaved(c, states)", "hasNoNewcomer", "away: two groups"},
		{"a plan leaves out any two while a seat is added or removed", "quorum.go", "if list.Moving() {\n\t\treturn len(", "if list.Moving() {\n\t\treturn len(left) <= 2 && len(list.Nodes) != len(list.Before()) || len(", "TestAPlanLeavesOutNoTwoOnTheWayBetweenThreeSeatsAndFive"},
		{"half of four seats start", "quorum.go", "return len(left) <= mayOmit(list)", "return len(left) <= mayOmit(list) || len(list.Nodes) == 4 && len(left) <= 2", "TestAPlanLeavesOutNoTwoOnTheWayBetweenThreeSeatsAndFive"},
		{"a new seat votes before it is saved", "decide.go", "\thasMove := ", "if list.Move.From.Addr == \"\" {\nreturn true\n}\nhasMove := ", "TestANewcomerWaitsUntilTheKeepersHaveSavedTheMove"},
		{"an only coordinator is joined by others", "../record/coordinators.go", "case len(c.Nodes) == 1:", "case len(c.Nodes) == 1 && m.From != Node{}:", "TestWhichMoveAStewardBegins"},
		{"a move waits for a dead newcomer", "seats.go", "mayReplace && record.Among(ch.lost, list.Move.To.Addr)", "mayReplace && false", "losses: not healed"},
		{"a member outlives its quorum", "decide.go", "superseded || quorumIsDead(self, states)", "superseded", "not healed"},
		{"a higher generation outranks a finished move", "disk.go", " || d.MissedMove(c)):", "):", "former: not given way"},
		{"an outranked member goes on", "state.go", "s.Ending = Outranked", "", "TestAMemberStopsOnceItHearsOfAMoveThatItsGroupMissed"},
		{"a finished move is forgotten", "disk.go", "c.Coordinators.Version < d.savedList()", "false", "former: not given way"},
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
			if schedule, want, ok := strings.Cut(bug.want, ": "); ok {
				test, failure = schedules[schedule], `seed \d+.*(`+want+`).*`
			} else if strings.HasPrefix(bug.want, "Test") {
				test, failure = bug.want, "--- FAIL: "+bug.want
			}
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", test, ".", "-first", strconv.Itoa(first[bug.name]), "-seeds", "12000",
				"-heal="+strconv.FormatBool(bug.want == "not healed")).CombinedOutput()
			found := regexp.MustCompile(failure).Find(out)
			t.Logf("%s", found)
			if found == nil {
				t.Errorf("it was not caught as %q:\n%s", bug.want, out)
			}
		})
	}
}
