package console_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

const hostile = `<img src=x onerror=a()>`

type page struct {
	*testing.T
	ctx context.Context
}

func open(t *testing.T, chromium, url string) page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.NoSandbox,
		chromedp.WindowSize(1440, 900), chromedp.WSURLReadTimeout(time.Minute))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, complaints := chromedp.Console(ctx), make(chan []string)
	go func() {
		var all []string
		for m, err := range messages {
			if err != nil {
				break
			}
			all = append(all, m.String())
		}
		complaints <- all
	}()
	t.Cleanup(func() {
		closeTab()
		stop()
		// Exceptions, failed requests and breaches of the content security policy all end up here.
		for _, complaint := range <-complaints {
			t.Error("the browser says:", complaint)
		}
	})
	p := page{t, ctx}
	p.do(chromedp.Navigate(url))
	return p
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, time.Minute)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		p.Fatal(err)
	}
}

func (p page) eval(script string) string {
	p.Helper()
	result, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("(async () => String(await ("+script+")))()", chromedp.EvalAwaitPromise))
	if err != nil {
		p.Fatal(err)
	}
	return result
}

func (p page) until(script string, holds func(string) bool) {
	p.Helper()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if result := p.eval(script); holds(result) {
			return
		} else if time.Since(start) > 30*time.Second {
			p.Fatalf("%s is still %q", script, result)
		}
	}
}

func (p page) shows(selector, text string) {
	p.Helper()
	p.until(fmt.Sprintf("document.querySelector(%q)?.textContent", selector), func(s string) bool { return strings.Contains(s, text) })
}

func (p page) has(n int, selector string) {
	p.Helper()
	p.until(fmt.Sprintf("document.querySelectorAll(%q).length", selector), func(s string) bool { return s == fmt.Sprint(n) })
}

// stage leaves a coarsened range with a chain behind it, and a deadlock in the past. It returns the chain's root.
func stage(t *testing.T, client *rowlock.Client) *rowlock.Txn {
	ctx := t.Context()
	hold := func(label string, table rowlock.Table, keys ...rowlock.Key) *rowlock.Txn {
		txn := client.Begin(rowlock.WithLabel(label))
		if _, err := txn.Lock(ctx, table, rowlock.Exclusive, keys...); err != nil {
			t.Fatal(err)
		}
		return txn
	}
	nasty := rowlock.Bytes([]byte(hostile))
	root, middle := hold(hostile, 0, rowlock.Int(100), rowlock.Int(150), rowlock.Int(200)), hold("middle", 1, nasty)
	hold("bystander", 0, rowlock.Int(0), rowlock.Int(400))
	go middle.Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(120))
	go client.Begin(rowlock.WithLabel("leaf")).Lock(ctx, 1, rowlock.Shared, nasty)

	winner, victim := hold("winner", 2, nasty, rowlock.Int(1)), hold(hostile, 3, nasty)
	go winner.Lock(ctx, 3, rowlock.Exclusive, nasty)
	victim.Lock(ctx, 2, rowlock.Exclusive, nasty)
	victim.Release(ctx)

	// Traffic, in which every other call waits.
	go func() {
		for ctx.Err() == nil {
			a, b := client.Begin(), client.Begin()
			a.Lock(ctx, 5, rowlock.Exclusive, rowlock.Int(1), rowlock.Int(2))
			time.AfterFunc(20*time.Millisecond, func() { a.Release(ctx) })
			b.Lock(ctx, 5, rowlock.Exclusive, rowlock.Int(1))
			b.Release(ctx)
		}
	}()
	return root
}

func TestConsole(t *testing.T) {
	suite.Long(t)
	chromium := localtest.Tool(t, "chromium", "chromium")
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 6, Budget: 2})
	client, err := rowlock.Dial(t.Context(), cluster.Seeds(), rowlock.WithLease(time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	root := stage(t, client)
	site := "http://" + cluster.Nodes()[0].HTTP + "/"
	p := open(t, chromium, site+"#0")

	p.shows("#summary", "3 nodes · 6 of 6 shards serve")
	p.has(3, "#nodes .node")
	p.has(6, "#shards .shard")
	p.shows("#tile-p99 b", " ms")
	p.shows("#tile-p99 b", "–") // the bounds of a bucket, since a value inside it could be above every wait
	if got := p.eval(`import('/console/rates.js').then(({ quantile, between }) =>
		[[0, 100, 0], [100, 1, 0], [1, 0, 9]].map(counts => between(quantile(0.99, counts, [3276.8, 6553.6]))))`); got != "3.3–6.6 s,under 3.28 s,over 6.55 s" {
		t.Errorf("three p99s are shown as %s", got)
	}
	p.until("document.querySelector('#tile-calls b').textContent", func(s string) bool { return s != "0" })

	// The bystander's keys span 0 to 400, so the range starts a quarter of the way along, and the waiter is inside it.
	p.has(1, "#keyspace .waiter")
	if got := p.eval(`(() => {
		const [keys, range, waiter] = ['.keys', '.coarsened .range', '.waiter'].map(s => document.querySelector('#keyspace ' + s).getBBox());
		return [range.x, waiter.x + waiter.width / 2, range.x + range.width].map(x => 10 * Math.round(40 * (x - keys.x) / keys.width));
	})()`); got != "100,120,200" {
		t.Errorf("the range's ends and the waiter are drawn at %s", got)
	}

	p.shows("#graph .root", "blocks 2")
	p.shows("#graph", "leaf has waited")
	p.eval("document.querySelector('#graph .root').dispatchEvent(new Event('click'))")
	p.shows("#chosen code", "rowlock kill "+root.ID().String())
	p.has(2, "#deadlocks .member")
	p.has(1, "#deadlocks .victim")

	p.eval("[...document.querySelectorAll('#hot tbody tr')].find(row => row.firstChild.textContent === '1').click()")
	p.shows("#keyspace", "middle")
	for _, panel := range []string{"#keyspace", "#graph", "#chosen", "#deadlocks", "#hot", "#large"} {
		p.shows(panel, hostile)
	}
	p.has(0, "main img")
	if got := p.eval(fmt.Sprintf("performance.getEntriesByType('resource').filter(r => !r.name.startsWith(%q)).map(r => r.name)", site)); got != "" {
		t.Errorf("the page fetched %s", got)
	}
	if got := p.eval("fetch('.').then(r => r.headers.get('Content-Security-Policy'))"); !strings.Contains(got, "default-src 'none'") || strings.Contains(got, "unsafe") {
		t.Errorf("the policy is %q", got)
	}

	localtest.Yield(t.Context(), t, client, "refund "+hostile, 4, 0, rowlock.Int(42), rowlock.Int(130))
	p.shows("#yields", "refund "+hostile+hostile+" at 130 in table 0payment at 42 in table 4")
	p.shows("#graph", "1 yielded")
	p.has(0, "main img")

	slow, late := client.Begin(rowlock.WithLabel(hostile)), client.Begin(rowlock.WithLabel("late "+hostile), rowlock.WithLockTimeout(time.Second))
	slow.Lock(t.Context(), 10, rowlock.Exclusive, rowlock.Bytes([]byte(hostile)))
	late.Lock(t.Context(), 10, rowlock.Shared, rowlock.Bytes([]byte(hostile)))
	p.shows("#past", "late "+hostile)
	p.shows("#past", `shared "`+hostile+`" in table 10`+hostile)
	p.shows("#past", "not granted")
	p.has(0, "main img")

	mixed := client.Begin()
	_, first := mixed.Lock(t.Context(), 8, rowlock.NoKeyUpdate, rowlock.Int(1), rowlock.Int(2), rowlock.Int(3))
	if _, err := mixed.Lock(t.Context(), 8, rowlock.KeyShare, rowlock.Int(9)); first != nil || err != nil {
		t.Fatal(first, err)
	}
	p.eval("document.getElementById('table').value = '8'")
	p.shows("#keyspace .coarsened", "coarsened no-key-update")
	p.shows("#keyspace .keys.shared", "1 key-share")
	p.shows("#coarsenings", "ago, because its keys passed the table's budget or exact limit. Calls that wait for it: 0.")

	p.shows("#state", "ready")
	p.has(1, "section[hidden] #jams")
	// Under a budget of 2 the crowd would coarsen, and count as so many settlements.
	if _, err := (api.Client{}).SetTable(t.Context(), cluster.Seeds()[0], api.TableChange{Table: "6", Budget: new(100)}); err != nil {
		t.Fatal(err)
	}
	stop := localtest.Jam(t, client, 6)
	p.shows("#state", "jammed")
	p.shows("#problem", "table 6 has kept calls awaiting admission")
	p.shows("section:not([hidden]) #jams td", "6")
	p.shows(".shard.jammed", "0")
	p.shows("#graph", "calls wait to be admitted to a table")
	stop()
	p.shows("#state", "ready")

	throttled, unthrottle := context.WithCancel(t.Context())
	var throttling sync.WaitGroup
	throttling.Go(func() {
		for ; throttled.Err() == nil; time.Sleep(20 * time.Millisecond) {
			cluster.Signal(2, syscall.SIGSTOP)
			time.Sleep(100 * time.Millisecond)
			cluster.Signal(2, syscall.SIGCONT)
		}
	})
	p.shows("#problem", "n2 is sick: ")
	p.shows("#nodes .down", "n2sick")
	unthrottle()
	throttling.Wait()

	if err := cluster.Signal(2, syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	defer cluster.Kill(2)
	p.shows("#problem", "no answer from n2")
	p.shows("#nodes .down", "n2no answer")
}
