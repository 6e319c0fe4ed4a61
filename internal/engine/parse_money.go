package engine

import (
	"bytes"
)

var (
	replyBadAmount  = Error("ERR an amount must be a positive 64-bit integer")
	replyBadBalance = Error("ERR an opening balance must be zero or a positive 64-bit integer")
	replySelfPay    = Error("ERR the payer and the payee are the same account")
)

func parseAmount(arg []byte) (int64, bool) {
	amount, ok := parseInteger(arg)
	return amount, ok && amount > 0
}

// parseLeg checks from, to and amount, and gives the amount or an error reply.
func parseLeg(leg [][]byte) (int64, *Reply) {
	amount, ok := parseAmount(leg[2])
	if !ok {
		return 0, &replyBadAmount
	}
	if bytes.Equal(leg[0], leg[1]) {
		return 0, &replySelfPay
	}
	return amount, nil
}

func parseOpen(args [][]byte) (Command, error) {
	var f flags
	if len(args) == 3 && is(args[2], "unlimited") {
		f = flagUnlimited
	} else if len(args) != 2 {
		return failing(replySyntax)
	}
	balance, ok := parseInteger(args[1])
	if !ok || balance < 0 {
		return failing(replyBadBalance)
	}
	return draft{code: opOpen, flags: f, names: args[:1], numbers: []int64{balance}}.checked()
}

func parseTransfer(args [][]byte) (Command, error) {
	if len(args)%3 != 1 {
		return failing(Error(WrongArity("transfer").Error()))
	}
	names, amounts := append(make([][]byte, 0, 5), args[0]), make([]int64, 0, 2)
	for legs := args[1:]; len(legs) > 0; legs = legs[3:] {
		amount, mistake := parseLeg(legs)
		if mistake != nil {
			return failing(*mistake)
		}
		names, amounts = append(names, legs[0], legs[1]), append(amounts, amount)
	}
	return draft{code: opTransfer, names: names, numbers: amounts}.checked()
}

func parseHold(args [][]byte) (Command, error) {
	expires := len(args) == 6 && is(args[4], "ex")
	if !expires && len(args) != 4 {
		return failing(replySyntax)
	}
	amount, mistake := parseLeg(args[1:])
	if mistake != nil {
		return failing(*mistake)
	}
	var ms int64
	if expires {
		if ms, mistake = parseLifetime(args[5], 1000, "hold"); mistake != nil {
			return failing(*mistake)
		}
	}
	return draft{code: opHold, names: args[:3], numbers: []int64{amount, ms}}.checked()
}

func parseCapture(args [][]byte) (Command, error) {
	if len(args) > 2 {
		return failing(replySyntax)
	}
	var amount int64
	if len(args) == 2 {
		var ok bool
		if amount, ok = parseAmount(args[1]); !ok {
			return failing(replyBadAmount)
		}
	}
	return draft{code: opCapture, names: args[:1], numbers: []int64{amount}}.checked()
}
