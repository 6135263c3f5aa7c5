package held

// A slice is counted in keys that are hashed or unhashed. The default takes about 0.1 ms.
const defaultSlice, recordWork = 2048, 8

// bury frees as many records as this step has time for, and leaves the rest, with their list, to Work.
func (s *Store) bury(list *[]*record) (bytes int64) {
	if bytes = s.freeSome(list); len(*list) > 0 {
		s.dead, *list = append(s.dead, *list), nil
	} else {
		*list = emptied(*list)
	}
	return bytes
}

func (s *Store) freeSome(list *[]*record) (bytes int64) {
	for len(*list) > 0 && s.allowance > 0 {
		bytes += s.free(pop(list))
	}
	if s.freeing != s.toldFreeing {
		s.config.Memory.freeing.Add(s.freeing - s.toldFreeing)
		s.toldFreeing = s.freeing
	}
	return bytes
}

// Work does one slice of what other steps have put off, and reports whether there is more.
func (s *Store) Work() (more bool) {
	s.allowance = s.config.Slice
	for len(s.dead) > 0 && s.allowance > 0 {
		list := &s.dead[len(s.dead)-1]
		if s.Refund(s.freeSome(list)); len(*list) == 0 {
			pop(&s.dead)
		}
	}
	for len(s.behind) > 0 && s.allowance > 0 {
		p := pop(&s.behind)
		p.behind = false
		s.packOrPutOff(p)
	}
	for len(s.unhashed) > 0 && s.allowance > 0 {
		if r := pop(&s.unhashed); r.piled && r.held() {
			s.unindex(r)
			r.place, r.piled = hashed, false
			s.index(r)
			s.allowance -= r.keys.len()
		}
		s.allowance--
	}
	s.dead, s.unhashed = trimmed(s.dead), trimmed(s.unhashed)
	return s.Busy()
}

// Busy reports whether Work has something to do.
func (s *Store) Busy() bool { return len(s.dead)+len(s.behind)+len(s.unhashed) > 0 }
