package objstore

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/signer"
)

var errWouldBeSent = errors.New("it would be sent")

type noNetwork struct{}

func (noNetwork) RoundTrip(*http.Request) (*http.Response, error) { return nil, errWouldBeSent }

// The library only works out the address here. Nothing in this test can make a connection.
func TestNoRequestForAnUnknownRegionGoesToAnother(t *testing.T) {
	for region, want := range map[string]error{"us-east-1": errWouldBeSent, "eu-west-1": errWouldBeSent, "eu-wets-1": errUnknownRegion} {
		for _, dualStack := range []bool{false, true} {
			client, err := minio.New("s3."+region+".amazonaws.com", &minio.Options{Creds: credentials.NewStaticV4("made-up", "made-up-too", ""), Region: region, Transport: noNetwork{}})
			if err != nil {
				t.Fatal(err)
			}
			client.SetS3EnableDualstack(dualStack)
			address, err := client.PresignedGetObject(t.Context(), "backups", "object", time.Minute, nil)
			if err != nil {
				t.Fatal(err)
			}
			request := signer.SignV4(http.Request{Method: http.MethodGet, URL: address, Header: http.Header{}}, "made-up", "made-up-too", "", region)
			if _, err := (vettingTransport{noNetwork{}}).RoundTrip(request); !errors.Is(err, want) {
				t.Errorf("a request for %s to %s: %v", region, address.Host, err)
			}
		}
	}
}
