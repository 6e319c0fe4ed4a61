package export

import (
	"encoding/base64"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"holdout/internal/operator/ledgerclient"
)

// A row has the same columns in every format. Its Parquet schema names them.
type row interface{ cells() []string }

type postingRow struct {
	Cursor        string    `parquet:"cursor" json:"cursor"`
	Number        int64     `parquet:"number,delta" json:"number"`
	Time          time.Time `parquet:"time,timestamp(millisecond)" json:"time"`
	Kind          string    `parquet:"kind,dict" json:"kind"`
	ID            string    `parquet:"id" json:"id"`
	User          string    `parquet:"user,dict" json:"user"`
	Memo          string    `parquet:"memo" json:"memo"`
	Asset         string    `parquet:"asset,dict" json:"asset"`
	Hold          string    `parquet:"hold" json:"hold"`
	Refund        string    `parquet:"refund" json:"refund"`
	From          string    `parquet:"from" json:"from"`
	To            string    `parquet:"to" json:"to"`
	Amount        *int64    `parquet:"amount" json:"amount"`
	FromAvailable *int64    `parquet:"from_available" json:"from_available"`
	FromHeld      *int64    `parquet:"from_held" json:"from_held"`
	ToAvailable   *int64    `parquet:"to_available" json:"to_available"`
	ToHeld        *int64    `parquet:"to_held" json:"to_held"`
	Floor         string    `parquet:"floor" json:"floor"`
	State         string    `parquet:"state,dict" json:"state"`
	Daily         *int64    `parquet:"daily" json:"daily"`
	Monthly       *int64    `parquet:"monthly" json:"monthly"`
	Ceiling       *int64    `parquet:"ceiling" json:"ceiling"`
	Zone          string    `parquet:"zone,dict" json:"zone"`
	Ref           string    `parquet:"ref" json:"ref"`
	Part          *int64    `parquet:"part" json:"part"`
	Parts         *int64    `parquet:"parts" json:"parts"`
	Original      *int64    `parquet:"original" json:"original"`
}

func rowOf(p *ledgerclient.Posting) postingRow {
	return postingRow{
		p.Cursor.String(), int64(p.Cursor.Number), ledgerclient.TimeOf(p.Cursor), p.Kind,
		Text(p.ID), Text(p.User), Text(p.Memo), Text(p.Asset), Text(p.Hold), Text(p.Refund), Text(p.From), Text(p.To),
		p.Amount, p.FromAvailable, p.FromHeld, p.ToAvailable, p.ToHeld, p.Floor, p.State,
		limit(p.Limits.Daily), limit(p.Limits.Monthly), limit(p.Limits.Ceiling), p.Limits.Zone,
		Text(p.Ref), p.Part, p.Parts, p.Original,
	}
}

func (r postingRow) cells() []string {
	return []string{
		r.Cursor, number(&r.Number), r.Time.Format("2006-01-02T15:04:05.000Z"), r.Kind,
		Cell(r.ID), Cell(r.User), Cell(r.Memo), Cell(r.Asset), Cell(r.Hold), Cell(r.Refund), Cell(r.From), Cell(r.To),
		number(r.Amount), number(r.FromAvailable), number(r.FromHeld), number(r.ToAvailable), number(r.ToHeld), r.Floor, r.State,
		number(r.Daily), number(r.Monthly), number(r.Ceiling), Cell(r.Zone),
		Cell(r.Ref), number(r.Part), number(r.Parts), number(r.Original),
	}
}

type balanceRow struct {
	Account   string `parquet:"account" json:"account"`
	Asset     string `parquet:"asset,dict" json:"asset"`
	Available int64  `parquet:"available" json:"available"`
	Held      int64  `parquet:"held" json:"held"`
}

func (r balanceRow) cells() []string {
	return []string{Cell(r.Account), Cell(r.Asset), number(&r.Available), number(&r.Held)}
}

// limit is nil for one that is not set.
func limit(text string) *int64 {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return nil
	}
	return &n
}

func number(n *int64) string {
	if n == nil {
		return ""
	}
	return strconv.FormatInt(*n, 10)
}

const encodedPrefix = "base64:"

// Text makes a client's bytes fit a format that allows only UTF-8, in a way that can be undone.
func Text(value string) string {
	if utf8.ValidString(value) && !strings.ContainsRune(value, 0) && !strings.HasPrefix(value, encodedPrefix) {
		return value
	}
	return encode(value)
}

func encode(value string) string {
	return encodedPrefix + base64.StdEncoding.EncodeToString([]byte(value))
}

const formulaStarts = "-=+@＝＋－＠"

// innerFormula finds what would begin a cell with a formula in a spreadsheet that splits at semicolons or tabs.
// Quotes do not stop that, since for such a reader they stand in the middle of a cell.
var innerFormula = regexp.MustCompile(`[;\t\r\n][\s\pZ"]*[` + formulaStarts + `]`)

// Cell puts an apostrophe before a text that a spreadsheet would run as a formula. A text
// that begins with an apostrophe gets another, so removing one always gives the text back.
// A text with a formula further in is written in base 64 instead. The text must come from Text.
func Cell(text string) string {
	if strings.ContainsAny(text, ";\t\r\n") && innerFormula.MatchString(text) {
		return encode(text)
	}
	if first, _ := utf8.DecodeRuneInString(text); unicode.IsSpace(first) || strings.ContainsRune(formulaStarts+"'", first) {
		return "'" + text
	}
	return text
}
