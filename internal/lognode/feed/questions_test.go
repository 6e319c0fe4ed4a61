package feed

import "testing"

func TestAQuestionTakesOneAnswerAndOnlyFromItsStore(t *testing.T) {
	var q Questions
	id, answer := q.Open("ash/store-0")
	defer q.Close(id)
	if q.Deliver("ash/store-0", id>>3, "to a fetch of the leader's") {
		t.Error("it took an ID of another kind for its own")
	}
	if !q.Deliver("ash/store-1", id, "from another store") || !q.Deliver("ash/store-0", id, "first") || !q.Deliver("ash/store-0", id, "second") {
		t.Error("it passed an answer with its own ID on to the leader")
	}
	if len(answer) != 1 || <-answer != "first" {
		t.Error("the asker did not get just the first answer of its store")
	}
}
