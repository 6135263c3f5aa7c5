package local

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/node/api"
)

func TestAClusterThatItsOwnFailedInitHasFoundedIsNoMistake(t *testing.T) {
	late := errors.New("n2 did not agree: the command may yet take effect")
	founded := api.Invalid(errors.New("n0 (n0:1) already belongs to the cluster c/A, and a cluster is founded only once"))
	for name, c := range map[string]struct {
		answers []error
		want    error
	}{
		"its own":   {[]error{late, founded}, nil},
		"another's": {[]error{errors.New("connection refused"), founded}, founded},
	} {
		got := new(Cluster).until(t.Context(), foundOnce(func(context.Context) (answer error) {
			answer, c.answers = c.answers[0], c.answers[1:]
			return answer
		}))
		if got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAStartEndsIfTheCoordinatorsKeepAskingForAnOperator(t *testing.T) {
	for problem, want := range map[string]error{
		"too few keepers have their data folders to be sure of the last epoch": errHopeless,
		"the coordinators are about to start etcd afresh":                      context.DeadlineExceeded,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			wait := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
			if got := unlessHopeless(ctx, wait, func(context.Context) string { return problem }); !errors.Is(got, want) {
				t.Errorf("after %q it ended with %v", problem, got)
			}
		})
	}
}
