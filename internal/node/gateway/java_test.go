package gateway_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

const java = "../../../clients/java"

// buildJava returns a maker of commands that run the library's test programs.
func buildJava(t *testing.T) func(t *testing.T, args ...string) *exec.Cmd {
	localtest.Tool(t, "javac", "default-jdk-headless")
	localtest.Tool(t, "protoc", "protobuf-compiler")
	if _, err := os.Stat("/usr/share/java/grpc-netty.jar"); err != nil {
		localtest.Missing(t, "gRPC for Java is not installed: see clients/java/README.md")
	}
	dir := t.TempDir()
	build := exec.CommandContext(t.Context(), "sh", "-ec", `./build "$0"; javac -Xlint:all -Werror -cp "$0/rowlock.jar" -d "$0" test/*.java`, dir)
	build.Dir = java
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return func(t *testing.T, args ...string) *exec.Cmd {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		t.Cleanup(cancel)
		frugal := []string{"-ea", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx256m", "-cp", dir + ":" + dir + "/rowlock.jar"}
		cmd := exec.CommandContext(ctx, "java", append(frugal, args...)...)
		cmd.Stderr = t.Output()
		return cmd
	}
}

// It is not parallel, since compilers and starting JVMs would starve the leases of other tests.
func TestJavaLibrary(t *testing.T) {
	suite.Long(t)
	command := buildJava(t)
	for _, check := range regexp.MustCompile(`(?m)^  void (\w+)\(\)`).FindAllSubmatch(must(os.ReadFile(java+"/test/Checks.java"))(t), -1) {
		t.Run(string(check[1]), func(t *testing.T) {
			var cutAt atomic.Pointer[time.Time]
			addr := delayed(t, func(opened time.Time) time.Time {
				if at := cutAt.Load(); at != nil && opened.Before(*at) {
					return at.Add(time.Hour)
				}
				return opened
			})
			cmd := command(t, "Checks", string(check[1]), addr, fmt.Sprint(newTable()))
			lines := bufio.NewScanner(must(cmd.StdoutPipe())(t))
			for must(0, cmd.Start())(t); lines.Scan(); {
				cutAt.Store(new(time.Now()))
			}
			must(0, cmd.Wait())(t)
		})
	}
	t.Run("runsCarryOnWhileTheirOwnerAndTheirNodesFail", func(t *testing.T) {
		const tls = false // Debian 12's Netty has no ALPN
		transfersCarryOn(t, tls, func(args ...string) *exec.Cmd { return command(t, append([]string{"Transfers"}, args...)...) })
	})
}
