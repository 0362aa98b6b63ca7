package objectstore

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryUploadHasAContentLength(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Content-Length") == "" {
			response.WriteHeader(http.StatusLengthRequired)
		}
	}))
	defer server.Close()
	store, err := Open("s3://bucket?region=test&endpoint="+server.URL, nil)
	require.NoError(t, err)
	for _, content := range []string{"a", ""} {
		require.NoError(t, PutBytes(t.Context(), store, "name", []byte(content)), "content %q", content)
	}
}
