package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

type markLine struct {
	marks
	t     *testing.T
	turns []<-chan struct{}
}

func (l *markLine) add(count int) {
	for range count {
		l.turns = append(l.turns, l.join())
	}
}

// answered also checks that they have been in order.
func (l *markLine) answered() (count int) {
	synctest.Wait()
	for i, turn := range l.turns {
		select {
		case <-turn:
			if count++; count != i+1 {
				l.t.Fatalf("mark %d has passed another", i)
			}
		default:
		}
	}
	return count
}

func TestMarksWaitInOrderWhileCommandsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &markLine{t: t}
		if l.noteWait(lateAfter - 1); l.join() != nil {
			t.Fatal("a mark waits though nothing is late")
		}
		l.noteWait(time.Minute)
		l.add(1000)
		for range 1000 {
			time.Sleep(time.Millisecond)
			l.noteWait(lateAfter)
		}
		slowly := l.answered()
		if want := int(time.Second / longestMarkGap); slowly != want {
			t.Errorf("in a second of lateness %d were answered, and not %d", slowly, want)
		}
		if time.Sleep(2 * lateAfter); l.answered() <= slowly || l.answered() > slowly+3 {
			t.Errorf("in the first moments afterwards %d more were", l.answered()-slowly)
		}
		if time.Sleep(500 * time.Millisecond); l.answered() != len(l.turns) || l.join() != nil {
			t.Errorf("only %d have been once the node keeps up, or a new one waits", l.answered())
		}
	})
}

// A stream whose mark has been answered sends more, and its next mark a round trip later.
func TestBusyStreamsAreAllAnsweredSoonOnceTheNodeKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streams, roundTrip = 1000, time.Millisecond
		l := &markLine{t: t}
		l.noteWait(time.Minute)
		l.add(streams)
		for range 200 * time.Millisecond / roundTrip {
			away := l.answered() + streams - len(l.turns)
			if time.Sleep(roundTrip); l.answered() >= streams {
				break
			}
			l.add(away)
		}
		if l.answered() < streams {
			t.Errorf("only %d have been answered", l.answered())
		}
		time.Sleep(time.Second) // for the line to empty
	})
}

func TestAMarkThatJoinsLetsAnotherOutUnlessCommandsAreLate(t *testing.T) {
	for waited, want := range map[time.Duration]int{0: 110, lateAfter: 55, 10 * lateAfter: 10} {
		synctest.Test(t, func(t *testing.T) {
			l := &markLine{t: t}
			l.noteWait(time.Minute)
			l.add(200)
			time.Sleep(lateAfter)
			before := l.answered()
			l.noteWait(waited)
			if l.add(110); l.answered()-before != want {
				t.Errorf("with waits of %v, 110 marks let out %d, want %d", waited, l.answered()-before, want)
			}
			time.Sleep(time.Second) // for the line to empty
		})
	}
}
