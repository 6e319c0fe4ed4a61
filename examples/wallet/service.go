package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/redis/go-redis/v9"
)

// authorizationSeconds is how long a customer's money stays reserved if the shop never captures it.
const authorizationSeconds = 7 * 24 * 60 * 60

// A request is any of the three. Each has all that its command needs, so the service keeps no state,
// and a caller that got no answer simply sends the same request again, within the cluster's id_retention.
type request struct {
	Order, Customer, Shop string
	Amount, Tip           int64  // in minor units
	Attempt               uint   // how many captures of the order were refused before this one, or before the one to refund
	Refund                string // tells one refund of an order from another
	Memo                  string
	Ref                   string // of an authorization, such as the number on the receipt. Its captures and refunds inherit it

	Partial bool // an authorization may be for less than the amount, as at a fuel pump
	Late    bool // a capture pays even if its authorization has ended, so each attempt may pay
	Whole   bool // a refund gives back what any captures of the order paid
}

// The id of each step is made from the order's, so a step can happen only once however often it is asked for.
func authorize(r request) []any {
	command := []any{"HOLD", "authorize:" + r.Order, r.Customer, r.Shop}
	if r.Partial {
		command = append(command, "UPTO")
	}
	command = append(command, r.Amount, "EX", authorizationSeconds, "MEMO", r.Memo)
	if r.Ref != "" {
		command = append(command, "REF", r.Ref)
	}
	return command
}

// captureID differs for each attempt, because a refusal spends its id while the money stays held.
// Unless it is late, at most one attempt can pay, since that one ends the hold.
func captureID(r request) string {
	if r.Attempt == 0 {
		return "capture:" + r.Order
	}
	return fmt.Sprintf("capture-%d:%s", r.Attempt, r.Order)
}

// capture draws on the hold first, and takes any more, such as the tip, from what is available. What is left of the hold is released.
func capture(r request) []any {
	command := []any{"POST", captureID(r), "HOLD", "authorize:" + r.Order, "MEMO", r.Memo}
	if r.Late {
		command = append(command, "LATE")
	}
	command = append(command, "LEGS", r.Customer, r.Shop, r.Amount)
	if r.Tip != 0 {
		command = append(command, r.Customer, r.Shop, r.Tip)
	}
	return command
}

// refund is bounded by the ledger: all the refunds of an order together cannot pass what its capture paid.
func refund(r request) []any {
	id, _ := json.Marshal([]string{r.Order, r.Refund}) // so that no two pairs give the same id
	command := []any{"POST", "refund:" + string(id), "REFUND", captureID(r)}
	if r.Whole {
		command = append(command[:3], "authorize:"+r.Order, "DRAWS")
	}
	return append(command, "MEMO", r.Memo, "LEGS", r.Shop, r.Customer, r.Amount)
}

// unsettled matches the errors that say nothing of the command itself, so that another try may go otherwise.
var unsettled = regexp.MustCompile(`^(UNKNOWN|UNAVAILABLE|NOAUTH|WRONGPASS|ERR (max number of clients|this gateway|AUTH))`)

// final reports a refusal, such as NOFUNDS or EXCEEDS, or a fault in the command.
func final(err error) bool {
	var reply redis.Error
	return errors.As(err, &reply) && !unsettled.MatchString(reply.Error())
}

func (l *ledger) service() http.Handler {
	mux := http.NewServeMux()
	for path, command := range map[string]func(request) []any{"/authorize": authorize, "/capture": capture, "/refund": refund} {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			var asked request
			body := json.NewDecoder(http.MaxBytesReader(w, r.Body, 64<<10))
			body.DisallowUnknownFields()
			if err := body.Decode(&asked); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			} else if asked.Order == "" || path == "/refund" && asked.Refund == "" {
				http.Error(w, "each request needs an order, and a refund needs its own name too", http.StatusBadRequest)
			} else if strings.ContainsRune(asked.Order+asked.Refund+asked.Customer+asked.Shop, utf8.RuneError) {
				// The decoder puts that in the place of all that it cannot read, so two orders could get one id.
				http.Error(w, "names must be in UTF-8", http.StatusBadRequest)
			} else {
				l.answer(r.Context(), w, command(asked))
			}
		})
	}
	// A customer's authorizations that are still open. The next page is after the last id.
	mux.HandleFunc("GET /pending", func(w http.ResponseWriter, r *http.Request) {
		l.list(w, r, "HOLDS", r.FormValue("customer"), "AFTER", r.FormValue("after"))
	})
	// All that has happened under a reference, oldest first. The next page is after the last cursor.
	mux.HandleFunc("GET /history", func(w http.ResponseWriter, r *http.Request) {
		command := []any{"FIND", r.FormValue("ref"), "ASC"}
		if after := r.FormValue("after"); after != "" {
			command = append(command, "AFTER", after)
		}
		l.list(w, r, command...)
	})
	return mux
}

// list answers with one page of holds or postings.
func (l *ledger) list(w http.ResponseWriter, r *http.Request, command ...any) {
	ctx, cancel := context.WithTimeout(r.Context(), 30*time.Second)
	defer cancel()
	var items []redis.XMessage // each has the same shape as an entry of a stream
	err := l.do(ctx, func(gateway *redis.Client) error {
		page := redis.NewXMessageSliceCmd(ctx, command...)
		err := gateway.Process(ctx, page)
		items = page.Val()
		return err
	})
	if final(err) {
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		json.NewEncoder(w).Encode(items)
	}
}

func (l *ledger) answer(ctx context.Context, w http.ResponseWriter, command []any) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	var reply any
	err := l.do(ctx, func(gateway *redis.Client) (err error) {
		reply, err = gateway.Do(ctx, command...).Result()
		return err
	})
	if final(err) {
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		return
	} else if err != nil {
		http.Error(w, "the outcome is not known; send the same request again: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	receipt := map[string]any{"balance": reply} // a HOLD without UPTO gives only that
	if pairs, isReceipt := reply.([]any); isReceipt {
		for ; len(pairs) > 0; pairs = pairs[2:] {
			receipt[pairs[0].(string)] = pairs[1]
		}
	}
	json.NewEncoder(w).Encode(receipt)
}
