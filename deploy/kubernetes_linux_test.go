package deploy

import (
	"context"
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/suite"
)

// This follows "On Kubernetes" in docs/operations.md, and then replaces pods as an update would, under a transaction with a lock in every shard.
func TestTheManifestsCommandLinesMakeAClusterThatOutlastsAnUpdate(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	k := newKubelet(t)
	pki := t.TempDir()
	for _, args := range []string{"ca", "node node --host *.rowlock.rowlock.svc", "client ledger"} {
		check(t, exec.Command(k.binary, append([]string{"certs", "--dir", pki}, strings.Fields(args)...)...).Run())
	}
	k.secret = pki + "/node"
	var seeds []string
	for _, p := range k.pods {
		k.start(p)
		if strings.Contains(p.name, "coordinator") {
			seeds = append(seeds, p.host+":7400")
		}
	}
	await := func(p *pod, what probe, status int) {
		eventually(t, p.name+" answers "+what.Get.Path+" with "+http.StatusText(status), func() bool { return k.probe(p, what) == status })
	}
	for _, p := range k.pods {
		await(p, p.Liveness, http.StatusOK)
		await(p, p.Readiness, http.StatusServiceUnavailable)
	}
	kubectlExec := func(args ...string) string {
		cmd := k.command(k.pods[0], args...)
		cmd.Stdin, cmd.Stderr = strings.NewReader(""), t.Output()
		out, _ := cmd.Output()
		return string(out)
	}
	// Go remembers its hosts file for 5 s, as a cluster's DNS would remember that a name did not exist.
	eventually(t, "init has succeeded", func() bool { return kubectlExec(append([]string{"init", "--fixed-coordinators"}, seeds...)...) != "" })
	for _, p := range k.pods {
		await(p, p.Readiness, http.StatusOK)
	}
	eventually(t, "status says ready", func() bool { return strings.Contains(kubectlExec("status"), ": ready\n") })

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	client, err := rowlock.Dial(ctx, seeds, rowlock.WithCerts(pki+"/ledger"), rowlock.WithCluster(namespace), rowlock.WithDialer(k.dial))
	check(t, err)
	defer client.Close()
	txn := client.Begin()
	for table := range client.Shards() {
		_, err := txn.Lock(ctx, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1))
		check(t, err)
	}
	for _, p := range []*pod{k.pods[len(k.pods)-1], k.pods[2], k.pods[0]} { // an owner, and two coordinators
		began := time.Now()
		k.stop(p)
		stopped := time.Since(began)
		k.start(p)
		await(p, p.Readiness, http.StatusOK)
		t.Logf("%s stopped in %v, and was ready at its new address after %v", p.name, stopped, time.Since(began))
		check(t, txn.Validate(ctx))
	}
	rival := client.Begin()
	for table := range client.Shards() {
		if _, err := rival.TryLock(ctx, rowlock.Table(table), rowlock.Exclusive, rowlock.Int(1)); !errors.Is(err, rowlock.ErrConflict) {
			t.Fatalf("the lock in table %d has gone: %v", table, err)
		}
	}
}
