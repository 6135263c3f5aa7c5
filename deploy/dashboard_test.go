package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// queries returns the dashboard's, as Grafana would send them.
func queries(t *testing.T) (all []string) {
	var dashboard struct {
		Templating struct{ List []struct{ Query string } }
		Panels     []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("dashboard.json")
	check(t, errors.Join(err, json.Unmarshal(text, &dashboard)))
	for _, v := range dashboard.Templating.List {
		if m := regexp.MustCompile(`^label_values\((\w+), (\w+)\)$`).FindStringSubmatch(v.Query); m != nil {
			all = append(all, fmt.Sprintf(`%s{%s!=""}`, m[1], m[2]))
		}
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			all = append(all, strings.NewReplacer("$job", "rowlock", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	return all
}

// background runs a program until the test ends.
func background(t *testing.T, argv ...string) {
	cmd, started, ended := exec.CommandContext(t.Context(), argv[0], argv[1:]...), make(chan error), make(chan struct{})
	cmd.Stderr = t.Output()
	go func() {
		defer close(ended)
		local.RunChild(cmd, func(err error) { started <- err })
	}()
	t.Cleanup(func() { <-ended })
	check(t, <-started)
}

// startPrometheus has it scrape every node with a client's certificate, and returns its address.
func startPrometheus(t *testing.T, cluster *local.Cluster) string {
	var targets []string
	for _, n := range cluster.Nodes() {
		targets = append(targets, strconv.Quote(n.HTTP))
	}
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "config.yml"), fmt.Appendf(nil, `
scrape_configs:
  - job_name: rowlock
    scrape_interval: 1s
    scheme: https
    tls_config: {ca_file: %[1]s/ca.crt, cert_file: %[1]s/tls.crt, key_file: %[1]s/tls.key}
    static_configs: [{targets: [%[2]s]}]
`, cluster.Certs("client"), strings.Join(targets, ", ")), 0o600))
	ports, release, err := local.Reserve()
	check(t, err)
	t.Cleanup(func() { release.Close() })
	background(t, localtest.Tool(t, "prometheus", "prometheus"), "--config.file", dir+"/config.yml", "--storage.tsdb.path", dir, "--web.listen-address", ports.HTTP, "--log.level", "warn")
	return ports.HTTP
}

// hasData reports whether a query returns a number.
func hasData(t *testing.T, prometheus, query string) bool {
	resp, err := http.PostForm("http://"+prometheus+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false // it is starting
	}
	defer resp.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	json.NewDecoder(resp.Body).Decode(&answer)
	if resp.StatusCode == http.StatusBadRequest {
		t.Fatalf("%s: %s", query, answer.Error)
	}
	for _, series := range answer.Data.Result {
		if n, err := strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64); err == nil && !math.IsNaN(n) && !math.IsInf(n, 0) {
			return true
		}
	}
	return false
}

func TestEveryQueryOfTheDashboardReturnsData(t *testing.T) {
	t.Parallel()
	localtest.Tool(t, "prometheus", "prometheus") // skip before starting a cluster
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 8, TLS: true})
	prometheus := startPrometheus(t, cluster)
	background(t, localtest.Binary(t), "bench", "uniform", "--addr", cluster.Seeds()[0], "--certs", cluster.Certs("admin"), "--rate", "200", "--rings", "5", "--duration", "10m")

	client, err := rowlock.Dial(t.Context(), cluster.Seeds(), rowlock.WithCerts(cluster.Certs("client")))
	check(t, err)
	defer client.Close()
	const convoy = rowlock.Table(1 << 40)
	_, err = client.Begin().Lock(t.Context(), convoy, rowlock.Exclusive, rowlock.Int(1))
	check(t, err)
	go client.Begin().Lock(t.Context(), convoy, rowlock.Exclusive, rowlock.Int(1))

	all := queries(t)
	for _, query := range all {
		eventually(t, "there is data for "+query, func() bool { return hasData(t, prometheus, query) })
	}
	t.Logf("%d queries", len(all))
	if len(all) < 20 || hasData(t, prometheus, "sum(rowlock_no_such_metric)") {
		t.Error("the test cannot fail")
	}
}
