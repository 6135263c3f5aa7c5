package cores

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]string{"": "[]", "3": "[3]", "0-2,8/4-5": "[0,1,2,8 4,5]", "2-1": "bad", "1,": "bad", "-1": "bad", "0-99999": "bad"} {
		sets, err := Parse(text)
		got := fmt.Sprint(sets)
		if err != nil {
			got = "bad"
		}
		if got != want {
			t.Errorf("%q is %s, want %s", text, got, want)
		}
	}
}

func TestPinMovesAProcess(t *testing.T) {
	allowed := Allowed()
	if len(allowed) < 2 {
		t.Skip("needs Linux and two cores")
	}
	child := exec.CommandContext(t.Context(), "sleep", "60")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	if err := allowed[1:2].Pin(child.Process.Pid); err != nil {
		t.Fatal(err)
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", child.Process.Pid))
	if want := fmt.Sprintf("Cpus_allowed_list:\t%d\n", allowed[1]); !strings.Contains(string(status), want) {
		t.Errorf("no %q in\n%s", want, status)
	}
}
