package gctune

import (
	"runtime"
	"testing"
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
