package granting

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/notify"
)

func serviceOf(members int) *Service {
	s := &Service{members: map[string]*member{}, current: &placement.Map{}}
	for i := range members {
		s.members[fmt.Sprint(i)] = &member{news: notify.New()}
	}
	return s
}

func (s *Service) takeTold() (ids []string) {
	for id, m := range s.members {
		if len(m.news) > 0 {
			<-m.news
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func TestAShardsChangeIsAnnouncedAtOnceToThoseThatItNamesOrNamed(t *testing.T) {
	s, node := serviceOf(1000), func(id string) record.Owner { return record.Owner{ID: id} }
	same := record.Shard{Revision: 1, Owner: node("9")}
	s.tellConcerned(&placement.Map{Shards: []record.Shard{same, {Revision: 1, Owner: node("1"), Standby: node("2")}}},
		&placement.Map{Shards: []record.Shard{same, {Revision: 2, Owner: node("2"), Candidate: node("3")}}})
	if told := s.takeTold(); !slices.Equal(told, []string{"1", "2", "3"}) {
		t.Errorf("the nodes %v were told", told)
	}
}

func TestBroadcastsOfAMapThatKeepsChangingDoNotGrowWithTheMembers(t *testing.T) {
	for members, want := range map[int]int{10: 1000, 200: 1000, 1000: 0} {
		s, told := serviceOf(members), 0
		for at := time.Hour; at < time.Hour+time.Second; at += time.Millisecond {
			s.current = &placement.Map{Version: int64(at)}
			s.broadcast(clock.Time(at))
			told += len(s.takeTold())
		}
		if told != want {
			t.Errorf("%d members got %d announcements in a second, want %d", members, told, want)
		}
	}
}
