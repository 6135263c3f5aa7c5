//go:build !race

package lease

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"rowlock/lab/suite"
)

// TestPlantedBugsAreCaught weakens one rule at a time, in a copy of the source, and requires that some schedule fails.
// The go command that it runs would not use the race detector, so a build for that leaves it out.
func TestPlantedBugsAreCaught(t *testing.T) {
	suite.Long(t)
	for _, bug := range []struct{ name, file, old, new string }{
		{"1: an epoch is served before it has a lease", "grantee.go", "found && g.claims[i].served", "found && i >= 0"},
		{"1: a promise for one epoch counts for the next", "grantee.go", "found && g.claims[i].epoch == promised.Epoch", "found"},
		{"2: a first lease does not wait", "grantor.go", "max(g.shards[c.Shard].earlier, g.firstFrom)", "g.firstFrom"},
		{"2: a promise is shortened", "grantor.go", "max(p.until, now.Add(length))", "now.Add(length)"},
		{"3: a minority grants", "grantee.go", "sorted[(len(sorted)-1)/2]", "sorted[len(sorted)-1]"},
		{"3: a lease counts from the reply", "grantee.go", "until := sent.Add(", "until := now.Add("},
		{"3: clocks do not drift", "grantee.go", "counted(time.Duration(r.LengthNs))", "time.Duration(r.LengthNs)"},
		{"3: a new shard is covered by what was promised before it", "grantee.go", " && c.promises.until >= g.until", ""},
		{"4: a restart waits only for the default lease", "grantor.go", "g.firstFrom = now.Add(Max)", "g.firstFrom = now.Add(Default)"},
		{"4: a restart reads no epochs", "grantor.go", "g.shards[shard].raise(epoch)", "_, _ = shard, epoch"},
		{"quick: a successor waits only for a quick lease", "grantor.go", "p.epoch, p.earlier = epoch, p.until", "p.epoch, p.earlier = epoch, p.until.Add(Min-Default)"},
		{"quick: an owner counts the setting, and not what was promised", "grantee.go", "counted(time.Duration(r.LengthNs))", "counted(max(time.Duration(r.LengthNs), g.setting))"},
		{"5: an old epoch is renewed", "grantor.go", " || c.Epoch < g.shards[c.Shard].epoch", ""},
		{"6: any list will do", "grantor.go", " && list == g.list", ""},
		{"6: a newcomer does not wait for the move to end", "grantor.go", "g.joining = p.Joining &&", "g.joining = false &&"},
		{"6: a smaller majority does not wait", "grantor.go", " || p.Majority < g.majority", ""},
		{"6: a saved list stops nothing", "grantor.go", " || list.Version < g.oldest", ""},
		{"6: a recovery stops nothing", "grantor.go", "g.retired || ", ""},
		{"6: a mandate never ends", "grantor.go", " || g.unnamed && now >= g.mandate", ""},
		{"7: any one may vouch for a list", "grantee.go", "return g.list, slices.MinFunc(", "return g.list, slices.MaxFunc("},
		{"7: a list of one vouches for itself", "grantee.go", "len(g.coordinators) < fewestToVouch", "len(g.coordinators) < 1"},
		{"7: a witness of the last list will do", "succession.go", "s.Unsettled && !s.isWitness(addr)", "false"},
		{"7: a newcomer that had followed the list before does not wait", "grantor.go", "!g.unlisted && ", ""},
		{"7: a minority ends a list", "succession.go", "len(s.Granting) < s.Majority", "len(s.Granting) <= s.Majority"},
		{"7: only the last list must have ended", "succession.go", "slices.Concat(s.Granting, replaced)", "replaced"},
		{"7: the promises of a list end with it", "grantor.go", "min(g.firstFrom, now.Add(Max))", "now"},
		{"7: a list is vouched for for ever", "grantor.go", " && sent.Sub(g.confirmed) < clock.Discount(Outage)", ""},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			path, _ := filepath.Abs(bug.file)
			source, err := os.ReadFile(path)
			if err != nil || strings.Count(string(source), bug.old) != 1 {
				t.Fatalf("%s does not have %q exactly once (%v)", bug.file, bug.old, err)
			}
			changed, overlay := filepath.Join(t.TempDir(), bug.file), filepath.Join(t.TempDir(), "overlay.json")
			replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: changed}})
			os.WriteFile(overlay, replace, 0o600)
			os.WriteFile(changed, []byte(strings.Replace(string(source), bug.old, bug.new, 1)), 0o600)
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", "SeededSchedules", ".", "-seeds", "100000").CombinedOutput()
			found := regexp.MustCompile(`seed \d+: .*trusted.*`).Find(out)
			t.Logf("%s", found)
			if found == nil {
				t.Errorf("it was not caught:\n%s", out)
			}
		})
	}
}
