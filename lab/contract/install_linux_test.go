//go:build contract

package contract

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// shell runs a script in dir, with args as $1 and so on, and returns what it prints.
func shell(t *testing.T, dir, script string, args ...string) string {
	t.Helper()
	var problems strings.Builder
	cmd := exec.Command("bash", append([]string{"-eo", "pipefail", "-c", script, "bash"}, args...)...)
	cmd.Dir, cmd.Stderr = dir, &problems
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", script, err, out, &problems)
	}
	return string(out)
}

func fromReadme(t *testing.T, pattern string) string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(shell(t, "../..", "cat README.md"))
	if match == nil {
		t.Fatalf("the README has nothing like %s", pattern)
	}
	return match[1]
}

// serveTreeByGit makes the README's git address lead to a local repository of this tree. git may use no other transport.
func serveTreeByGit(t *testing.T) {
	repository := t.TempDir()
	shell(t, "../..", `git ls-files -z | xargs -0 cp --parents -t "$1"
		cd "$1"; git init -q -b main; git add -f .; git -c user.name=test -c user.email=test@example.com commit -qm tree`, repository)
	config := filepath.Join(t.TempDir(), "config")
	shell(t, ".", `for address in https://git.example.com/you/rowlock{,.git}; do git config -f "$1" --add "url.file://$2.insteadOf" $address; done
		git config -f "$1" protocol.allow never; git config -f "$1" protocol.file.allow always`, config, repository)
	t.Setenv("GIT_CONFIG_GLOBAL", config)
}

func TestTheReadmesFirstProgramRunsAgainstEachKindOfInstall(t *testing.T) {
	serveTreeByGit(t)
	module, release := t.TempDir(), t.TempDir()
	if err := os.WriteFile(filepath.Join(module, "main.go"), []byte(fromReadme(t, "(?s)```go\n(package main.*?)```")), 0o644); err != nil {
		t.Fatal(err)
	}
	t.Setenv("GOBIN", module)
	shell(t, module, "go mod init first\n"+fromReadme(t, `(?s)(    export GOPRIVATE.*?)\n\n`)+"\ngo build .")
	shell(t, "../..", `deploy/release 1.2.3 "$1" linux/$2`, release, runtime.GOARCH)
	shell(t, release, `sha256sum -c SHA256SUMS; mkdir -p archive root/var/lib/dpkg; tar -C archive --strip-components 1 -xf *.tar.gz
		dpkg --root "$PWD/root" --log /dev/null --force-depends,not-root,bad-path,script-chrootless -i *.deb
		grep ^rowlock: root/etc/passwd; test -f root/usr/lib/systemd/system/rowlock.service`)

	want := fromReadme(t, "It prints `(.*?)`")
	for name, install := range map[string]struct{ binary, version string }{
		"git":     {filepath.Join(module, "rowlock"), "v0.0.0-"},
		"archive": {filepath.Join(release, "archive/rowlock"), "v1.2.3"},
		"debian":  {filepath.Join(release, "root/usr/bin/rowlock"), "v1.2.3"},
	} {
		t.Run(name, func(t *testing.T) {
			if got := shell(t, module, `"$1" --version`, install.binary); !strings.HasPrefix(got, "rowlock version "+install.version) {
				t.Errorf("want version %s, got %s", install.version, got)
			}
			addr := startSingle(t, install.binary)
			if got := shell(t, module, `sed -E -i "s/127.0.0.1:[0-9]+/$1/" main.go; go run .`, addr); strings.TrimSpace(got) != want {
				t.Errorf("the program printed %q, not %q", got, want)
			}
		})
	}
}

func startSingle(t *testing.T, binary string) (addr string) {
	ports, claim, err := local.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	node := exec.CommandContext(t.Context(), binary, "node", "--single", "--dir", t.TempDir(), "--listen", ports.Addr)
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = node.Wait() // it has been killed
		claim.Close()
	})
	localtest.Eventually(t, "the node is ready", func() bool { return api.Client{}.Ready(t.Context(), ports.Addr) == nil })
	return ports.Addr
}
