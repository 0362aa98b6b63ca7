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
	htmlAnchorPattern   = regexp.MustCompile(`<a (?:id|name)="([^"]+)"`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
	// citedPagePattern captures the repository path and the anchor of a page under docs/ or journal/.
	citedPagePattern = regexp.MustCompile(`\b((?:docs|journal)/[\w./-]+\.md)(?:#([\w-]+))?`)
)

func listAnchors(markdown string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(markdown, -1) {
		anchors = append(anchors, strings.ReplaceAll(strings.ToLower(punctuationPattern.ReplaceAllString(match[1], "")), " ", "-"))
	}
	for _, match := range htmlAnchorPattern.FindAllStringSubmatch(markdown, -1) {
		anchors = append(anchors, match[1])
	}
	return anchors
}

func listPages(t *testing.T) []string {
	pages, err := fs.Glob(root, "docs/*/*.md")
	require.NoError(t, err)
	return append(pages, "README.md", "CHANGELOG.md", "journal/README.md")
}

// assertLinkResolves checks that target exists and, unless anchor is empty, has a heading with that anchor.
func assertLinkResolves(t *testing.T, source, target, anchor string) {
	t.Helper()
	if _, err := fs.Stat(root, target); assert.NoError(t, err, "link in %s", source) && anchor != "" {
		assert.Contains(t, listAnchors(readFile(t, target)), anchor, "link in %s to %s", source, target)
	}
}

func TestDocumentationLinksResolve(t *testing.T) {
	for _, page := range listPages(t) {
		for _, match := range relativeLinkPattern.FindAllStringSubmatch(readFile(t, page), -1) {
			target, anchor := page, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(page), match[1])
			}
			assertLinkResolves(t, page, target, anchor)
		}
	}
}

func TestPagesCitedInGoFilesExist(t *testing.T) {
	citationCount := 0
	for _, directory := range []string{"bench", "cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(root, directory, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".go" {
				return err
			}
			for _, match := range citedPagePattern.FindAllStringSubmatch(readFile(t, name), -1) {
				assertLinkResolves(t, name, match[1], match[2])
				citationCount++
			}
			return nil
		}))
	}
	require.Positive(t, citationCount)
}
