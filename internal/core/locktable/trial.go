package locktable

// Trial selects one of the designs that journal/hotspots.md compares: -ldflags '-X rowlock/internal/core/locktable.Trial=NAME'.
var Trial string

func (h *holding) marksKeys() bool {
	switch Trial {
	case "one-gate":
		return false
	case "only-while-jammed":
		return h.gate.jammed()
	case "any-deep-wait":
		return true
	case "once-jammed":
		return h.gate.jammed() || h.table.hotspot != nil
	}
	spot := h.table.hotspot
	return h.gate.jammed() || spot != nil && spot.gate.closed()
}
