package metrics_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/node/metrics"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

const rules = "../../../deploy/alerts.yml"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func get(t *testing.T, url string) string {
	t.Helper()
	resp := must(http.Get(url))
	defer resp.Body.Close()
	body := string(must(io.ReadAll(resp.Body)))
	if resp.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s: %s", url, resp.Status, body)
	}
	return body
}

func promtool(t *testing.T, input string, args ...string) {
	cmd := exec.Command(localtest.Tool(t, "promtool", "prometheus"), args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %s: %v\n%s", args, err, out)
	}
}

func TestMetrics(t *testing.T) {
	ctx := t.Context()
	cluster := localtest.Start(t, local.Config{Shards: 2, Budget: 2})
	site := "http://" + cluster.Nodes()[0].HTTP
	client := must(rowlock.Dial(ctx, cluster.Seeds(), rowlock.WithLease(time.Minute)))
	defer client.Close()
	must(client.Begin().Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(10), rowlock.Int(20), rowlock.Int(30)))
	must(client.Begin().Lock(ctx, 1, rowlock.Exclusive, rowlock.Int(1)))
	go client.Begin().Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(15))
	impatient, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go client.Begin().Lock(impatient, 1, rowlock.Exclusive, rowlock.Int(1))

	var page string
	await := func(line string) {
		for start := time.Now(); !strings.Contains(page, "\n"+line+"\n"); page = get(t, site+"/metrics") {
			time.Sleep(10 * time.Millisecond)
			if time.Since(start) > 30*time.Second {
				t.Fatalf("no %q in:\n%s", line, page)
			}
		}
	}
	await("rowlock_waiting_calls 2")
	giveUp()
	await("rowlock_waiting_calls 1")

	for _, line := range []string{
		"calls_total 4", "waits_total 2", "gap_waits_total 1", "coarsenings_total 1", "wait_seconds_count 1",
		`coarsened_holdings_total{cause="budget"} 1`, `coarsened_holdings_total{cause="memory"} 0`, "gap_waiting_calls 1",
		"timeouts_total 1", `table_calls_total{table="0"} 2`, `table_waits_total{table="0"} 1`, `table_timeouts_total{table="0"} 0`, `table_timeouts_total{table="1"} 1`,
		`shard_waiting_calls{shard="0"} 1`, "serving_shards 2", "cluster_shards 2", "quorum 1", "ready 1", "coordinator 1", "coordinators 1", `sick{seen=""} 0`,
	} {
		await("rowlock_" + line)
	}
	for _, name := range []string{"longest_wait_seconds", "blocker_age_seconds", "blocker_idle_seconds", "lease_left_seconds", "lock_memory_bytes", "epochs_left"} {
		if !regexp.MustCompile(`\nrowlock_` + name + ` [0.]*[1-9]`).MatchString(page) {
			t.Errorf("rowlock_%s is not above 0", name)
		}
	}
	for _, used := range regexp.MustCompile(`rowlock_\w+(\{le="[^"]*"\})?`).FindAllString(string(must(os.ReadFile(rules))), -1) {
		if !strings.Contains(page, "\n"+used+" ") && !strings.Contains(page, "\n"+used+"{table=") && !strings.Contains(page, "\n"+used+"{seen=") {
			t.Errorf("an alert uses %s, which the node does not have", used)
		}
	}
	if !regexp.MustCompile(`rowlock/internal/\w+/server`).MatchString(get(t, site+"/debug/pprof/goroutine?debug=1")) {
		t.Error("pprof does not show the server's goroutines")
	}
	t.Run("promtool finds no fault", func(t *testing.T) { promtool(t, page, "check", "metrics") })
}

func TestAConvoyAYieldAndAJam(t *testing.T) {
	ctx := t.Context()
	cluster := localtest.Start(t, local.Config{Shards: 2})
	client := must(rowlock.Dial(ctx, cluster.Seeds(), rowlock.WithLease(time.Minute)))
	defer client.Close()
	await := func(pattern string) string { return awaitMetric(t, cluster, pattern) }
	settlement, middle := client.Begin(rowlock.WithLabel("secret")), client.Begin()
	must(settlement.Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(1)))
	must(middle.Lock(ctx, 1, rowlock.Exclusive, rowlock.Int(1)))
	for range 3 {
		go client.Begin().Lock(ctx, 1, rowlock.Exclusive, rowlock.Int(1))
	}
	await("waiting_calls 3")
	go middle.Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(1))
	localtest.Yield(ctx, t, client, "secret", 1, 0, rowlock.Int(2), rowlock.Int(1))
	root := `\{txn="` + settlement.ID().String() + `"\}`
	await("yields_total 1")
	await("yielded_transactions 1")
	await("root_yielded_transactions" + root + " 1")
	// More calls wait for the middle, and have for longer. But it is only a link.
	page := await("root_blocked_calls" + root + " 1")
	if strings.Contains(page, middle.ID().String()) || strings.Contains(page, "secret") {
		t.Errorf("the page names the middle of the convoy, or a label:\n%s", page)
	}
	t.Run("promtool finds no fault", func(t *testing.T) { promtool(t, page, "check", "metrics") })

	await("longest_jam_seconds 0")
	stop := localtest.Jam(t, client, 2)
	await("jammed_tables 1")
	await(`longest_jam_seconds [1-9].*`)
	await(`awaiting_admission_calls [1-9]\d*`)
	stop()
	await("longest_jam_seconds 0")
}

func awaitMetric(t *testing.T, cluster *local.Cluster, pattern string) (page string) {
	t.Helper()
	for start := time.Now(); !regexp.MustCompile(`\nrowlock_` + pattern + `\n`).MatchString(page); {
		time.Sleep(10 * time.Millisecond)
		if time.Since(start) > 30*time.Second {
			t.Fatalf("no %q in:\n%s", pattern, page)
		}
		page = get(t, "http://"+cluster.Nodes()[0].HTTP+"/metrics")
	}
	return page
}

func TestAClientsRefusalsAreShown(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Shards: 2})
	client := must(rowlock.Dial(t.Context(), cluster.Seeds(), rowlock.WithMaxOpen(1), rowlock.WithLease(time.Minute)))
	defer client.Close()
	must(client.Begin().Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(1)))
	refuse := func() {
		if _, err := client.Begin().Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(2)); err == nil {
			t.Fatal("a second transaction was admitted")
		}
	}
	refuse()
	refuse()
	awaitMetric(t, cluster, "client_refusals_total 2")
	localtest.Eventually(t, "the node's stats say that clients refuse", func() bool {
		refuse()
		return strings.Contains(get(t, "http://"+cluster.Nodes()[0].HTTP+"/v1/stats"), `"clients_refusing":true`)
	})
}

func TestAlertsFireWhenTheyShould(t *testing.T) {
	promtool(t, "", "check", "rules", rules)
	promtool(t, "", "test", "rules", "testdata/alerts.yml")
}

func TestEveryAlertHasItsSection(t *testing.T) {
	guide := string(must(os.ReadFile("../../../docs/troubleshooting.md")))
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(must(os.ReadFile(rules))), -1)
	if len(alerts) == 0 {
		t.Fatal("there are no alerts")
	}
	for _, alert := range alerts {
		if !strings.Contains(guide, "\n### "+alert[1]+"\n") {
			t.Errorf("the guide does not say what to do about %s", alert[1])
		}
	}
}

func TestAPanicInAScrapeCostsOnlyThatScrape(t *testing.T) {
	broken := true
	handler := metrics.Handler(func() metrics.Node {
		if broken {
			panic("planted")
		}
		return metrics.Node{}
	}, slog.New(slog.DiscardHandler))
	for _, want := range []int{http.StatusInternalServerError, http.StatusOK} {
		page := httptest.NewRecorder()
		if handler.ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil)); page.Code != want {
			t.Errorf("got %d, want %d: %s", page.Code, want, page.Body)
		}
		broken = false
	}
}

func TestAnOwnerShowsEachShardsStandbyOrThatItHasNone(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 2, Zones: 2, Shards: 1})
	shows := func(lines ...string) {
		for _, line := range lines {
			localtest.Eventually(t, "the metrics have "+line, func() bool {
				return strings.Contains(get(t, "http://"+cluster.Nodes()[0].HTTP+"/metrics"), "\nrowlock_"+line+"\n")
			})
		}
	}
	shows(`zone_info{zone="z0"} 1`, `shard_standby_info{shard="0",standby="n1"} 1`, "shards_without_standby 0")
	if err := cluster.Kill(1); err != nil {
		t.Fatal(err)
	}
	shows("shards_without_standby 1")
}
