package repository

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// relativeLinkPattern captures the path and the anchor of a Markdown link without a URL scheme.
	relativeLinkPattern = regexp.MustCompile(`\]\(([\w./-]*)(?:#([\w-]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

func listAnchors(markdown string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(markdown, -1) {
		anchors = append(anchors, strings.ReplaceAll(strings.ToLower(punctuationPattern.ReplaceAllString(match[1], "")), " ", "-"))
	}
	return anchors
}

func listPages(t *testing.T) []string {
	pages, err := fs.Glob(root, "docs/*/*.md")
	require.NoError(t, err)
	return append(pages, "README.md", "CHANGELOG.md", "journal/README.md")
}

func TestDocumentationLinksResolve(t *testing.T) {
	for _, page := range listPages(t) {
		for _, match := range relativeLinkPattern.FindAllStringSubmatch(readFile(t, page), -1) {
			target, anchor := page, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(page), match[1])
			}
			if _, err := fs.Stat(root, target); assert.NoError(t, err, "link in %s", page) && anchor != "" {
				assert.Contains(t, listAnchors(readFile(t, target)), anchor, "link in %s to %s", page, target)
			}
		}
	}
}
