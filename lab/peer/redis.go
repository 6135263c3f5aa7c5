package peer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/redis/rueidis"

	"rowlock/internal/core/keyspace"
	"rowlock/lab/bench"
	"rowlock/lab/workload"
)

const redisInstances = 4

// Redis starts four instances without persistence, and deals the tables out among them.
// A lock is a key with its holder's name, and counts while the holder's lease, another key, has not
// expired. There is no queue, no shared mode and no deadlock detection: a call that is refused tries again.
func Redis(ctx context.Context, c bench.Config) (*bench.System, error) {
	if err := supported(c); err != nil {
		return nil, err
	}
	if _, err := exec.LookPath("redis-server"); err != nil {
		return nil, fmt.Errorf("redis is %w: apt-get install redis-server", ErrNotInstalled)
	}
	return run(func(g *group) (*bench.System, error) {
		dir, err := g.tempDir()
		if err != nil {
			return nil, err
		}
		var addrs []string
		for range redisInstances {
			addr, port, err := g.reserve()
			if err == nil {
				err = g.start(ctx, exec.Command("redis-server", "--bind", "127.0.0.1", "--port", port, "--dir", dir,
					"--save", "", "--appendonly", "no", "--latency-tracking", "no", "--loglevel", "warning"), listening(addr))
			}
			if err != nil {
				return nil, err
			}
			addrs = append(addrs, addr)
		}
		admitted := make(chan struct{}, cmp.Or(c.Callers, 1024))
		return &bench.System{Name: "redis", PIDs: g.pids, Usage: g.usage,
			Connect: func(context.Context) (bench.Conn, error) { return dialRedis(addrs, admitted) }}, nil
	})
}

type redis struct {
	instances []rueidis.Client
	admitted  chan struct{} // a token for each open transaction. Without a bound, an open loop drowns in its own retries
}

func dialRedis(addrs []string, admitted chan struct{}) (*redis, error) {
	r := &redis{admitted: admitted}
	for _, addr := range addrs {
		// One pipelined connection gives the fullest batches.
		client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, ForceSingleClient: true,
			DisableCache: true, AlwaysPipelining: true, PipelineMultiplex: -1})
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
		r.instances = append(r.instances, client)
	}
	return r, nil
}

func (r *redis) Close() error {
	for _, client := range r.instances {
		client.Close()
	}
	return nil
}

func (r *redis) Begin(workload.Options) workload.Txn {
	return &redisTxn{redis: r, name: []string{strconv.FormatInt(rand.Int64(), 10)}} // Redis stores a number most cheaply
}

type redisTxn struct {
	unleased
	*redis
	begun bool
	name  []string
	held  [redisInstances][]string
}

// scriptKeys is the most keys for one script: Lua's unpack takes only a few thousand.
const scriptKeys = 1000

var (
	lockScript = rueidis.NewLuaScript(`
		local holders, locks = redis.call('MGET', unpack(KEYS)), {}
		for i = 1, #KEYS do
			if holders[i] and holders[i] ~= ARGV[1] and redis.call('EXISTS', holders[i]) == 1 then return 0 end
			locks[2*i-1], locks[2*i] = KEYS[i], ARGV[1]
		end
		redis.call('SET', ARGV[1], '1', 'EX', '600')
		redis.call('MSET', unpack(locks))
		return 1`)
	releaseScript = rueidis.NewLuaScript(`
		local mine, holders = {ARGV[1]}, redis.call('MGET', unpack(KEYS))
		for i = 1, #KEYS do if holders[i] == ARGV[1] then mine[#mine+1] = KEYS[i] end end
		redis.call('DEL', unpack(mine))
		return 1`)
)

func (t *redisTxn) Lock(ctx context.Context, table keyspace.Table, _ keyspace.Mode, keys []keyspace.Key) (workload.Grant, error) {
	if !t.begun {
		t.admitted <- struct{}{}
		t.begun = true
	}
	instance := table.Shard(redisInstances)
	for chunk := range slices.Chunk(keys, scriptKeys) {
		from := len(t.held[instance])
		for _, k := range chunk {
			t.held[instance] = append(t.held[instance], string(k.Append(binary.AppendUvarint(make([]byte, 0, 18), uint64(table)))))
		}
		for backoff := 200 * time.Microsecond; ; backoff = min(2*backoff, 5*time.Millisecond) {
			granted, err := lockScript.Exec(ctx, t.instances[instance], t.held[instance][from:], t.name).AsBool()
			if err != nil {
				return workload.Grant{}, err
			} else if granted {
				break
			}
			time.Sleep(rand.N(backoff))
		}
	}
	return workload.Grant{}, nil
}

func (t *redisTxn) Release(ctx context.Context) error {
	if t.begun {
		defer func() { <-t.admitted }()
	}
	var wg sync.WaitGroup
	var errs [redisInstances]error
	for instance, held := range t.held {
		if len(held) > 0 {
			wg.Go(func() {
				for chunk := range slices.Chunk(held, scriptKeys) {
					errs[instance] = errors.Join(errs[instance], releaseScript.Exec(ctx, t.instances[instance], chunk, t.name).Error())
				}
			})
		}
	}
	wg.Wait()
	return errors.Join(errs[:]...)
}
