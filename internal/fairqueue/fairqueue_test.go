package fairqueue

import "testing"

func TestSendersTakeTurnsByTheCostOfTheirItems(t *testing.T) {
	var q Queue[string, rune]
	for _, item := range "ABC" {
		q.Push("large", 4, item)
	}
	order := string(q.Pop())
	q.PushLast('.')
	for _, item := range "vwxyz" { // a sender that was idle has saved nothing up
		q.Push("small", 2, item)
	}
	for q.Len() > 0 {
		order += string(q.Pop())
	}
	if order != "AvBwxC.yz" {
		t.Errorf("the order is %s", order)
	}
}

func BenchmarkAFullQueue(b *testing.B) {
	var q Queue[int, int]
	for i := range 4096 {
		q.Push(i%24, 1+i%24, i%24)
	}
	for b.Loop() {
		sender := q.Pop()
		q.Push(sender, 1+sender, sender)
	}
}
