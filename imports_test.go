package rowlock_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestImportsPointOneWay(t *testing.T) {
	const core = "./internal/core/..."
	for _, rule := range []struct{ what, packages, list, banned string }{
		{"the core does no I/O", core, "Imports", `^(net|os|syscall|io|log)(/|$)|etcd|internal/(net/transport|client|node|cluster)`},
		{"the coordinators' decisions do no I/O", "./internal/cluster/membership", "Imports", `^(net|os|syscall|io|log|math/rand|crypto)(/|$)|etcd|internal/clock`},
		{"the client has no server in it", ".", "Deps", `etcd|grpc|^net/http|internal/(core/(locktable|owner)|node|cluster)|^rowlock/lab`},
		{"the client has none of its add-ons in it", ".", "Deps", `pgx|opentelemetry`},
		{"a node has no laboratory in it", "./server ./rowlocktest", "Deps", `^rowlock/lab`},
		{"the operator's binary has no simulator, no faults and no peers in it", "./cmd/rowlock", "Deps", `^rowlock/lab/(sim|chaos|peer|echo|compare)|pgx|rueidis|chromedp`},
	} {
		out, err := exec.Command("go", append([]string{"list", "-f", `{{join .` + rule.list + ` "\n"}}`}, strings.Fields(rule.packages)...)...).Output()
		if err != nil {
			t.Fatal(err)
		}
		for imported := range strings.FieldsSeq(string(out)) {
			if regexp.MustCompile(rule.banned).MatchString(imported) {
				t.Errorf("%s, but it imports %s", rule.what, imported)
			}
		}
	}

	// The core uses package time for durations and package clock for instants, and must not read either.
	files, err := exec.Command("go", append([]string{"list", "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`}, strings.Fields(core+" ./internal/cluster/membership")...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	for file := range strings.Lines(string(files)) {
		file = strings.TrimSpace(file)
		if file == "" {
			continue
		}
		source, err := os.ReadFile(file)
		if reads := regexp.MustCompile(`\b(clock|time)\.(Now|Since|Until|After|Sleep|New)\w*\(`).Find(source); err != nil || reads != nil {
			t.Errorf("%s reads a clock: %s %v", file, reads, err)
		}
	}
}
