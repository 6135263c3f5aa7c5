package gctune

import (
	"runtime"
	"testing"
	"time"

	"rowlock/internal/clock"
)

func TestAnOverloadPutsOffTheVeryNextCollection(t *testing.T) {
	defer runtime.KeepAlive(make([]byte, smallHeap))
	runtime.GC()
	tuning.Store(true)
	for _, isOverloaded := range []bool{true, false} {
		SetPressure(isOverloaded, false)
		if garbage := read("/gc/heap/goal:bytes") - LiveHeap(); garbage < pressureGarbage*9/10 {
			t.Errorf("overloaded: %t; it allows %d MiB of garbage", isOverloaded, garbage>>20)
		}
	}
}

func TestAHeapOfPointersIsLeftAloneOnlyWhileItGrows(t *testing.T) {
	allowsMuch := func() bool {
		runtime.GC()
		tune()
		return read("/gc/heap/goal:bytes")-LiveHeap() > 4*usualGarbage
	}
	allowsMuch()
	defer runtime.KeepAlive(make([]*int, smallHeap*3/4/8))
	if grown, settled := allowsMuch(), allowsMuch(); !grown || settled {
		t.Errorf("it allows much garbage after the heap has grown: %t; and after it has stopped: %t", grown, settled)
	}
}

var sink []byte

func TestAProcessThatAllocatesQuicklyIsCollectedSeldom(t *testing.T) {
	defer runtime.KeepAlive(make([]byte, smallHeap))
	runtime.GC()
	for _, isQuick := range []bool{true, false} {
		tune()
		asked.Store(int64(clock.Now().Add(-time.Second)))
		if isQuick {
			sink = make([]byte, 4*usualGarbage)
			sink = nil
		}
		tune()
		if garbage := read("/gc/heap/goal:bytes") - LiveHeap(); garbage > 4*usualGarbage != isQuick {
			t.Errorf("it allocates quickly: %t; it allows %d MiB of garbage", isQuick, garbage>>20)
		}
	}
}
