package gateway_test

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
	pb "rowlock/internal/node/gateway/rowlockv1"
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
			cutOff := mockNode(t, true, func(*pb.Command) connect.Code { return connect.CodeUnavailable })
			granting := mockNode(t, true, func(*pb.Command) connect.Code { return 0 })
			cmd.Env = append(os.Environ(), "CUT_OFF_NODE="+cutOff, "GRANTING_CUT_OFF_NODE="+granting, "CROWDED_NODE="+mockNode(t, false, refuseTwoTransactions), "THIN_ROUTE="+thinRoute(t))
			lines := bufio.NewScanner(must(cmd.StdoutPipe())(t))
			for must(0, cmd.Start())(t); lines.Scan(); {
				cutAt.Store(new(time.Now().Add(map[string]time.Duration{"cut": 0, "away": time.Hour}[lines.Text()])))
			}
			must(0, cmd.Wait())(t)
		})
	}
	t.Run("runsCarryOnWhileTheirOwnerAndTheirNodesFail", func(t *testing.T) {
		transfersCarryOn(t, func(args ...string) *exec.Cmd { return command(t, append([]string{"Transfers"}, args...)...) })
	})
	t.Run("aDeadlineIsSentAsPatience", func(t *testing.T) {
		wantPatienceOfAMinute(t, awaitLine(t, command(t, "LockOnce", echoPatience(t)), "fence "))
	})
	t.Run("aNodeNeedsACertificateOfTheClustersCAForItsHost", func(t *testing.T) {
		ours := certstest.NewAuthority(t)
		for why, ca := range map[string]certs.Authority{"No subject alternative names": ours, "PKIX": certstest.NewAuthority(t)} {
			node := t.TempDir()
			must(0, ca.Issue(node, certs.Identity{Role: certs.Node, Name: "n"}, time.Hour, "127.0.0.2"))(t)
			_, addr := listen(t, http.NewServeMux(), certstest.Load(t, node))
			awaitLine(t, command(t, "LockOnce", addr, certstest.Issue(t, ours, certs.Client, time.Hour)), why)
		}
	})
}

// refuseTwoTransactions answers as a node does that has had no room for the first two.
func refuseTwoTransactions(c *pb.Command) connect.Code {
	if c.Txn != 1 && c.Txn != 2 {
		return 0
	} else if c.Begin != nil {
		return connect.CodeResourceExhausted
	}
	return connect.CodeAborted
}

// awaitLine runs cmd until it prints some text, and returns the rest of that line.
func awaitLine(t *testing.T, cmd *exec.Cmd, text string) string {
	lines := bufio.NewScanner(must(cmd.StdoutPipe())(t))
	must(0, cmd.Start())(t)
	defer cmd.Wait()
	defer cmd.Process.Kill()
	for lines.Scan() {
		if _, rest, found := strings.Cut(lines.Text(), text); found {
			return rest
		}
		t.Log(lines.Text())
	}
	t.Fatalf("it never said %q", text)
	return ""
}
