//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	pb "rowlock/internal/node/gateway/rowlockv1" // generated from locks.proto
)

// A stream carries the requests of httpapi.go as commands, by "The stream" in docs/api.md.
type stream struct {
	g                       *gateway
	mu                      sync.Mutex
	name                    string
	era                     int // counts the streams that are gone
	id, txn, received, rpcs uint64
	heard                   int64
	out                     []*command
	wake                    chan int
	hangUp                  func()
}

type command struct {
	*pb.Command
	done chan *pb.Answer
}

func (s *stream) keep() {
	for tries, dialed := 0, int64(0); ; sleep(50 * ms) {
		s.mu.Lock()
		if now()-s.heard < 300*ms {
			tries = 0
		} else if now()-dialed > min(int64(tries)*70*ms, 300*ms) {
			addr := s.g.addr
			if s.name != "" && tries%2 == 0 {
				addr = gateways[rand.N(len(gateways))].addr // any node will do
			}
			go s.connect(addr, s.name, s.era, s.rpcs)
			tries, dialed = tries+1, now()
		}
		s.mu.Unlock()
	}
}

func (s *stream) connect(addr, name string, era int, rpcs uint64) {
	conn := must(grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(transportCredentials()), grpc.WithNoProxy()))
	defer conn.Close()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if name != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "rowlock-stream", name)
	}
	slow, m, wake := time.AfterFunc(2*time.Second, cancel), new(pb.Answers), make(chan int, 1)
	rpc, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/rowlock.v1.Locks/Stream")
	for greeted := false; err == nil; greeted, m = true, new(pb.Answers) {
		err = rpc.RecvMsg(m)
		s.mu.Lock()
		switch {
		case s.era != era || s.rpcs != rpcs:
			err = context.Canceled
		case grpcstatus.Code(err) == codes.Aborted:
			for _, c := range s.out {
				close(c.done)
			}
			s.name, s.era, s.id, s.txn, s.received, s.out, s.heard = "", s.era+1, 0, 0, 0, nil, 0
		case err != nil:
			if greeted {
				s.heard = 0
			}
		default:
			if s.heard = now(); !greeted {
				if slow.Stop(); s.hangUp != nil {
					s.hangUp()
				}
				rpcs++
				note(125, name != "" && m.Stream != name, "stream %s was resumed as %s", name, m.Stream)
				s.name, s.rpcs, s.wake, s.hangUp = m.Stream, rpcs, wake, cancel
				wake <- 0
				go s.write(ctx, rpc, wake, era)
			}
			if m.CutOff {
				s.g.failed.Store(now())
			}
			for _, a := range m.Answers {
				s.received++
				i := slices.IndexFunc(s.out, func(c *command) bool { return c.Id == a.Id })
				if note(124, a.Id != 0 && i < 0, "a second answer, or one to no command: %v", a); i >= 0 {
					s.out[i].done <- a
					s.out = slices.Delete(s.out, i, i+1)
				} else if t := s.find()[fmt.Sprint(era, a.Ended)]; t != nil {
					t.b.(*httpTxn).ended.Store(true)
				}
			}
		}
		s.mu.Unlock()
	}
}

func (s *stream) write(ctx context.Context, rpc grpc.ClientStream, wake chan int, era int) {
	for sent := uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
		s.mu.Lock()
		batch, gone := &pb.Commands{Received: s.received}, s.era != era
		for _, c := range s.out {
			if c.Id > sent {
				batch.Commands, sent = append(batch.Commands, c.Command), c.Id
			}
		}
		if s.mu.Unlock(); gone || rpc.SendMsg(batch) != nil {
			return
		}
	}
}

func (s *stream) find() map[string]*txn {
	all := map[string]*txn{}
	s.g.open.Range(func(k, _ any) bool { all[k.(*txn).b.(*httpTxn).handle] = k.(*txn); return true })
	return all
}

// send needs the lock. Without a command it sends an empty batch.
func (s *stream) send(c *pb.Command) chan *pb.Answer {
	done := make(chan *pb.Answer, 1)
	if c != nil {
		s.id++
		c.Id, s.out = s.id, append(s.out, &command{c, done})
	}
	select {
	case s.wake <- 0:
	default:
	}
	return done
}

func (s *stream) renew() {
	for out := make(chan int, 4); ; sleep(100 * ms) {
		s.mu.Lock()
		if sent, era := now(), s.era; len(out) == cap(out) {
			s.send(nil)
		} else {
			done := s.send(&pb.Command{Request: &pb.Command_Renew{Renew: &pb.Renew{}}})
			out <- 0
			go func() {
				a := <-done
				<-out
				all := s.find()
				for i, n := range a.GetRenewed() {
					if t := all[fmt.Sprint(era, n)]; t != nil {
						t.trust(sent, int64(a.RenewedMs[i]), "renew")
					}
				}
			}()
		}
		s.mu.Unlock()
	}
}

func (s *stream) post(q request, patience int64) (a reply, r Result) {
	c, body := new(pb.Command), q.body
	if q.method == "Abandon" {
		body = object{}
	}
	must(0, protojson.Unmarshal(must(json.Marshal(object{strings.ToLower(q.method[:1]) + q.method[1:]: body})), c))
	s.mu.Lock()
	era, earlier := s.era, -1
	if handle, ok := q.body["txn"].(string); ok {
		fmt.Sscan(handle, &era, &c.Txn)
	} else {
		s.txn++
		if c.Txn = s.txn; c.Begin != nil {
			fmt.Sscan(c.Begin.RetryOf, &earlier, &c.RetryOf)
			if c.Begin.RetryOf = ""; earlier != era {
				c.RetryOf = 0
			}
		}
	}
	if era != s.era {
		s.mu.Unlock()
		return a, Result{Err: "aborted", Msg: "its stream is gone"}
	}
	done := s.send(c)
	s.mu.Unlock()
	defer time.AfterFunc(time.Duration(patience), func() {
		if s.mu.Lock(); era == s.era {
			s.send(&pb.Command{Request: &pb.Command_Cancel{Cancel: c.Id}})
		}
		s.mu.Unlock()
	}).Stop()
	var answer *pb.Answer
	select {
	case answer = <-done:
	case <-time.After(time.Duration(patience + sec)):
	}
	if answer == nil {
		s.g.failed.Store(now())
		return a, Result{Err: "lost", Msg: "the stream gave no answer"}
	} else if f := answer.Failure; f != nil {
		r.Msg, r.Err = f.Message, cmp.Or(map[uint32]string{1: "timeout", 3: "invalid", 4: "timeout", 5: "notfound", 8: "limit", 9: "conflict", 10: "aborted", 14: "unavailable"}[f.Code], "other")
		waits := f.Deadlock.GetCycle()
		if f.Deadlock != nil {
			r.Err, r.Length = "deadlock", int(f.Deadlock.Length)
		} else if f.Yield != nil {
			r.Err, waits = "yield", []*pb.Wait{f.Yield.Stuck, f.Yield.HeldUp}
		} else if f.Blocked != nil {
			r.Blocked = &Blocked{f.Blocked.Holder, f.Blocked.Queued}
		}
		for _, w := range waits {
			r.Edges = append(r.Edges, [2]string{w.GetWaiter(), w.GetHolder()})
		}
		return a, r
	}
	must(0, json.Unmarshal(must(protojson.Marshal(answer)), &a))
	a.Txn, a.ID = fmt.Sprint(era, c.Txn), answer.TxnId
	return a, r
}
