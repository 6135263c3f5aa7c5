package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMarksWaitInOrderWhileCommandsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m marks
		if m.noteWait(lateAfter - 1); m.join() != nil {
			t.Fatal("a mark waits though nothing is late")
		}
		m.noteWait(lateAfter)
		line := make([]<-chan struct{}, 1000)
		for i := range line {
			line[i] = m.join()
		}
		answered := func() (count int) {
			synctest.Wait()
			for i, turn := range line {
				select {
				case <-turn:
					if count++; count != i+1 {
						t.Fatalf("mark %d has passed another", i)
					}
				default:
				}
			}
			return count
		}
		for range 1000 {
			time.Sleep(time.Millisecond)
			m.noteWait(lateAfter)
		}
		slowly := answered()
		if want := int(time.Second / longestMarkGap); slowly != want {
			t.Errorf("in a second of lateness %d were answered, and not %d", slowly, want)
		}
		if time.Sleep(2 * lateAfter); answered() <= slowly || answered() > slowly+20 {
			t.Errorf("in the first moments afterwards %d more were", answered()-slowly)
		}
		if time.Sleep(200 * time.Millisecond); answered() != len(line) || m.join() != nil {
			t.Errorf("only %d have been once the node keeps up, or a new one waits", answered())
		}
	})
}
