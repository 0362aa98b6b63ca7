package builtin

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/jsonpath"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var jsonUpdateDefinitions = map[string]definition{
	"json_array":          {0, anyCount, bindJSONArray},
	"json_object":         {0, anyCount, bindJSONObject},
	"json_set":            defineJSONEdit(2, func(e jsonEdit) { e.assign(true, true) }),
	"json_insert":         defineJSONEdit(2, func(e jsonEdit) { e.assign(true, false) }),
	"json_replace":        defineJSONEdit(2, func(e jsonEdit) { e.assign(false, true) }),
	"json_remove":         defineJSONEdit(1, jsonEdit.remove),
	"json_array_append":   defineJSONEdit(2, jsonEdit.appendElement),
	"json_array_insert":   defineJSONEdit(2, jsonEdit.insertElement),
	"json_merge_preserve": {2, anyCount, bindJSONMergePreserve},
	"json_merge": {2, anyCount, func(b *binder) *Function {
		b.adviseDeprecated("JSON_MERGE", "JSON_MERGE_PRESERVE/JSON_MERGE_PATCH")
		return bindJSONMergePreserve(b)
	}},
	"json_merge_patch": {2, anyCount, bindJSONMergePatch},
}

// newDocument checks the depth of a result, which also bounds the recursion of later functions.
func newDocument(c *sqlvalue.Context, root node) datum {
	if getDepth(&root) > binaryjson.MaxDepth+1 {
		return c.Fail(sqlerror.JSONDocumentTooDeep, "The JSON document exceeds the maximum depth.")
	}
	return sqlvalue.NewJSON(root)
}

func bindJSONArray(*binder) *Function {
	return newLazy(sqlvalue.TypeJSON, func(c *Call) datum {
		elements := make([]node, c.count())
		for i := range elements {
			elements[i] = c.ToJSONNode(c.get(i))
		}
		return newDocument(&c.Context, newArray(elements...))
	})
}

func newMember(c *sqlvalue.Context, key, content value) node {
	if key.IsNull() {
		c.Fail(sqlerror.JSONDocumentNullKey, "JSON documents may not contain NULL member names.")
	} else if key.Type.IsBinaryString() {
		c.Fail(sqlerror.InvalidJSONCharset, "Cannot create a JSON value from a string with CHARACTER SET 'binary'.")
	}
	member := c.ToJSONNode(content)
	member.Key = []byte(c.ToUTF8(key))
	return member
}

func newObject(members []node) node {
	return node{Kind: binaryjson.KindObject, Children: binaryjson.SortMembers(members)}
}

func (b *binder) requireCount(isValid bool) {
	if !isValid {
		b.Fail(sqlerror.WrongArgumentCount, "Incorrect parameter count in the call to native function '%s'", b.name)
	}
}

func bindJSONObject(b *binder) *Function {
	b.requireCount(len(b.arguments)%2 == 0)
	return newLazy(sqlvalue.TypeJSON, func(c *Call) datum {
		members := make([]node, c.count()/2)
		for i := range members {
			members[i] = newMember(&c.Context, c.get(2*i), c.get(2*i+1))
		}
		return newDocument(&c.Context, newObject(members))
	})
}

func cloneTree(n node) node {
	n.Children = slices.Clone(n.Children)
	for i := range n.Children {
		n.Children[i] = cloneTree(n.Children[i])
	}
	return n
}

// jsonEdit is one path and value of a function that changes a private copy of a document.
type jsonEdit struct {
	call *Call
	root *node
	path jsonpath.Path
	// valueIndex is the argument that holds the value.
	valueIndex int
}

// getValue evaluates the value, which MySQL does only if the path leads somewhere.
func (e jsonEdit) getValue() node { return cloneTree(e.call.ToJSONNode(e.call.get(e.valueIndex))) }

// defineJSONEdit defines a function whose arguments after the document come in groups of groupSize.
func defineJSONEdit(groupSize int, apply func(jsonEdit)) definition {
	return definition{1 + groupSize, anyCount, func(b *binder) *Function {
		b.requireCount((len(b.arguments)-1)%groupSize == 0)
		return newLazy(sqlvalue.TypeJSON, func(c *Call) datum {
			original := c.getRoot(b.name, 0)
			if original == nil {
				return nil
			}
			root := cloneTree(*original)
			for i := 1; i < c.count(); i += groupSize {
				path, isValid := c.getPath(i, true)
				if !isValid {
					return nil
				}
				apply(jsonEdit{call: c, root: &root, path: path, valueIndex: i + 1})
			}
			return newDocument(&c.Context, root)
		})
	}}
}

// findParent returns nil if the path without its last step matches nothing. The path must not be empty.
func (e jsonEdit) findParent() (parent *node, last jsonpath.Step) {
	if matches := e.path[:len(e.path)-1].Find(e.root); len(matches) > 0 {
		parent = matches[0]
	}
	return parent, e.path[len(e.path)-1]
}

func replaceNode(target *node, replacement node) {
	replacement.Key = target.Key
	*target = replacement
}

func (e jsonEdit) assign(inserts, replaces bool) {
	if replaces { // JSON_SET and JSON_REPLACE report an error in a value that they do not use.
		e.call.get(e.valueIndex)
	}
	if matches := e.path.Find(e.root); len(matches) > 0 {
		if replaces {
			replaceNode(matches[0], e.getValue())
		}
		return
	}
	parent, last := e.findParent()
	if parent == nil || !inserts {
		return
	}
	e.call.get(e.valueIndex) // JSON_INSERT reports it even if the parent cannot take the value.
	if last.Kind == jsonpath.StepElement {
		replaceNode(parent, newArray(getElements(parent)...))
	}
	if index, _ := last.FindChild(parent); index >= 0 {
		inserted := e.getValue()
		inserted.Key = last.Key
		parent.Children = slices.Insert(parent.Children, index, inserted)
	}
}

func (e jsonEdit) remove() {
	if len(e.path) == 0 {
		e.call.Fail(sqlerror.JSONVacuousPath, "The path expression '$' is not allowed in this context.")
	} else if parent, last := e.findParent(); parent != nil {
		if index, isFound := last.FindChild(parent); isFound {
			parent.Children = slices.Delete(parent.Children, index, index+1)
		} else if len(e.path) > 1 && len(e.path.Find(e.root)) > 0 { // [0] of a value that is no array is that value.
			e.path = e.path[:len(e.path)-1]
			e.remove()
		}
	}
}

func (e jsonEdit) appendElement() {
	if matches := e.path.Find(e.root); len(matches) > 0 {
		replaceNode(matches[0], newArray(append(getElements(matches[0]), e.getValue())...))
	}
}

func (e jsonEdit) insertElement() {
	if len(e.path) == 0 || e.path[len(e.path)-1].Kind != jsonpath.StepElement {
		e.call.Fail(sqlerror.InvalidJSONPathArrayCell, "A path expression is not a path to a cell in an array.")
	} else if parent, last := e.findParent(); parent != nil {
		if index, _ := last.FindChild(parent); index >= 0 {
			parent.Children = slices.Insert(parent.Children, index, e.getValue())
		}
	}
}

func mergePreserving(left, right node) node {
	if left.Kind != binaryjson.KindObject || right.Kind != binaryjson.KindObject {
		return newArray(slices.Concat(getElements(&left), getElements(&right))...)
	}
	members := slices.Clone(left.Children)
	for _, member := range right.Children {
		if index, isFound := left.FindMember(member.Key); isFound {
			replaceNode(&members[index], mergePreserving(members[index], member))
		} else {
			members = append(members, member)
		}
	}
	return newObject(members)
}

func bindJSONMergePreserve(b *binder) *Function {
	return newLazy(sqlvalue.TypeJSON, func(c *Call) datum {
		var result node
		for i := range c.count() {
			switch next := c.getRoot(b.name, i); {
			case next == nil:
				return nil
			case i == 0:
				result = *next
			default:
				result = mergePreserving(result, *next)
			}
		}
		return newDocument(&c.Context, result)
	})
}

// bindJSONMergePatch is NULL after a NULL argument, until a patch that is no object replaces everything.
func bindJSONMergePatch(b *binder) *Function {
	return newLazy(sqlvalue.TypeJSON, func(c *Call) datum {
		result := c.getRoot(b.name, 0)
		for i := 1; i < c.count(); i++ {
			if patch := c.getRoot(b.name, i); patch == nil || patch.Kind != binaryjson.KindObject {
				result = patch
			} else if result != nil {
				merged := binaryjson.ApplyMergePatch(*result, *patch)
				result = &merged
			}
		}
		if result == nil {
			return nil
		}
		return newDocument(&c.Context, *result)
	})
}
