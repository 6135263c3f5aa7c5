package demo

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"rowlock/lab/local/localtest"
)

// A viewer calls interrupt once it has been shown some text.
type viewer struct {
	strings.Builder
	text      string
	interrupt func()
}

func (v *viewer) Write(b []byte) (int, error) {
	if v.text != "" && strings.Contains(string(b), v.text) {
		v.interrupt()
	}
	return v.Builder.Write(b)
}

func watch(t *testing.T, interruptAt string) (string, error) {
	d, tmp := Demo{Binary: localtest.Binary(t), Duration: 3 * time.Second, Rate: 500}, t.TempDir()
	t.Setenv("TMPDIR", tmp)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	v := &viewer{text: interruptAt, interrupt: cancel}
	err := d.Run(ctx, v)
	if left, _ := os.ReadDir(tmp); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
	return v.String(), err
}

func TestEveryPromiseIsPutToTheTest(t *testing.T) {
	out, err := watch(t, "")
	if err != nil || strings.Contains(out, "not tested") {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, want := range []string{"http://127.0.0.1:", "its one victim was told", "It yielded, and a payment", "has now committed", "serves again", "1,200,000 rows", "Every promise held"} {
		if !strings.Contains(out, want) {
			t.Errorf("it never said %q:\n%s", want, out)
		}
	}
}

func TestAnInterruptedDemoGivesNoVerdict(t *testing.T) {
	if out, err := watch(t, "Killed"); err == nil || strings.Contains(out, "Every promise held") {
		t.Errorf("it returned %v after:\n%s", err, out)
	}
}

func TestANightThatTestsTooLittleClaimsNoPromiseThatItLeftOut(t *testing.T) {
	var out strings.Builder
	err := Demo{Binary: localtest.Binary(t), Duration: time.Second, Rate: 0.001}.Run(t.Context(), &out)
	if strings.Contains(out.String(), "not tested") && (err == nil || strings.Contains(out.String(), "Every promise held")) {
		t.Errorf("it returned %v after:\n%s", err, &out)
	}
}
