package admission

// Price is what a request is charged for one dispatch. The zero value is none.
type Price struct {
	Bytes int
	Heavy bool // it takes a heavy path
	Free  bool // it is small, and alone on its connection
}
