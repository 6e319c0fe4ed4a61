package objstore

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxDocumentBytes has room for a page of 1,000 names of the greatest length.
const maxDocumentBytes = 16 << 20

// vettingTransport turns an answer that cannot be S3's, such as a proxy's page, into a failure of the network.
//
// The library goes by the status alone. It would take such a page for an empty listing, a finished
// upload or a finished deletion if its status is 200, and for a missing object if it is 404.
type vettingTransport struct{ next http.RoundTripper }

func (t vettingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := checkRegion(request); err != nil {
		return nil, err
	}
	answer, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	kind := answer.Header.Get("Content-Type")
	isObject := request.Method == http.MethodGet && request.URL.RawQuery == "" && answer.StatusCode == http.StatusOK
	if isObject && !strings.HasPrefix(kind, "text/html") { // whoever reads an object checks its content
		return answer, nil
	}
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxDocumentBytes))
	if answer.Body.Close(); err != nil {
		return nil, err
	}
	if !isFromS3(request, answer, body) {
		return nil, fmt.Errorf("the answer is not one of S3's, and may be a proxy's: status %d, type %.40q", answer.StatusCode, kind)
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, nil
}

func isFromS3(request *http.Request, answer *http.Response, body []byte) bool {
	var document struct {
		XMLName     xml.Name
		Code        string
		IsTruncated *bool
	}
	root := ""
	if xml.Unmarshal(body, &document) == nil {
		root = document.XMLName.Local
	}
	switch query := request.URL.Query(); {
	case answer.StatusCode >= http.StatusMultipleChoices:
		return root == "Error" && document.Code != ""
	case request.Method == http.MethodPut:
		return answer.Header.Get("ETag") != "" && len(bytes.TrimSpace(body)) == 0
	case request.Method == http.MethodDelete:
		return answer.StatusCode == http.StatusNoContent
	case query.Has("location"):
		return root == "LocationConstraint"
	default:
		return query.Has("list-type") && root == "ListBucketResult" && document.IsTruncated != nil
	}
}
