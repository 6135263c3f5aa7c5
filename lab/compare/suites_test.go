package compare

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"rowlock/lab/bench"
)

// A slip in a suite would otherwise show only minutes into a sitting.
func TestSuitesHoldValidCommandsAndReferToTheirOwnTrials(t *testing.T) {
	accepted := errors.New("accepted")
	for _, s := range Suites {
		var runs []string
		for _, trial := range s.trials {
			cmd := bench.Command(func(context.Context, bench.Config) (*bench.System, error) { return nil, accepted })
			cmd.SilenceUsage, cmd.SilenceErrors = true, true
			cmd.SetArgs(strings.Fields(trial.args))
			if trial.idle == 0 { // which has no bench command
				if err := cmd.Execute(); !errors.Is(err, accepted) {
					t.Errorf("%s: %v", trial.args, err)
				}
			}
			if trial.peak != "" && !slices.Contains(runs, trial.peak+"/rowlock") {
				t.Errorf("%s takes its peak from %s, which has not run", trial.name, trial.peak)
			}
			for system := range strings.FieldsSeq(trial.systems) {
				runs = append(runs, trial.name+"/"+system)
			}
		}
		for _, target := range s.targets {
			for name := range strings.FieldsSeq(target.figure + " " + target.over) {
				if !slices.Contains(runs, name[:strings.LastIndex(name, "/")]) {
					t.Errorf("suite %s never measures %s", s.Name, name)
				}
			}
		}
	}
}
