package builtin

import (
	"math"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/geometry"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// These functions write and read spatial values. Those that compute with them are refused.
var spatialDefinitions = map[string]definition{
	"point":                 {2, 2, bindPoint},
	"st_geomfromtext":       defineGeometryParser(true, 0),
	"st_geometryfromtext":   defineGeometryParser(true, 0),
	"st_pointfromtext":      defineGeometryParser(true, geometry.Point),
	"st_linefromtext":       defineGeometryParser(true, geometry.LineString),
	"st_linestringfromtext": defineGeometryParser(true, geometry.LineString),
	"st_polyfromtext":       defineGeometryParser(true, geometry.Polygon),
	"st_polygonfromtext":    defineGeometryParser(true, geometry.Polygon),
	"st_geomfromwkb":        defineGeometryParser(false, 0),
	"st_geometryfromwkb":    defineGeometryParser(false, 0),
	"st_astext":             {1, 2, bindGeometryToText},
	"st_aswkt":              {1, 2, bindGeometryToText},
	"st_asbinary":           {1, 2, bindGeometryToBinary},
	"st_aswkb":              {1, 2, bindGeometryToBinary},
	"st_geometrytype":       {1, 1, bindGeometryType},
	"st_srid":               {1, 2, bindSRID},
	"st_x":                  {1, 2, bindCoordinate},
	"st_y":                  {1, 2, bindCoordinate},
	"st_latitude":           {1, 2, bindCoordinate},
	"st_longitude":          {1, 2, bindCoordinate},
}

// The reference systems other than SRID 0. WGS 84 is stored with the longitude first, and written with the latitude first.
const webMercatorSRID, wgs84SRID = 3857, 4326

var geometryType = sqlvalue.NewString(catalog.CollationBinary, sqlvalue.CoercibilityLiteral, catalog.LongBlobLength).
	With(func(t *sqlvalue.Type) { t.Kind = catalog.KindGeometry })

func bindPoint(*binder) *Function {
	return newStrict(geometryType, func(c *Call) datum {
		point := geometry.Geometry{Kind: geometry.Point, Points: [][2]float64{{c.getDouble(0), c.getDouble(1)}}}
		return point.Encode(0)
	})
}

func (c *Call) failInvalidGeometry(name string) datum {
	c.Fail(sqlerror.GISInvalidData, "Invalid GIS data provided to function %s.", name)
	return nil
}

func (c *Call) checkSRID(srid int64) uint32 {
	if srid != 0 && srid != webMercatorSRID && srid != wgs84SRID {
		c.Reject("the spatial reference system %d", srid)
	}
	return uint32(srid)
}

// newGeometryReader returns a function of a stored geometry, which is its first argument.
func (b *binder) newGeometryReader(resultType *sqlvalue.Type, read func(c *Call, g *geometry.Geometry, srid uint32) datum) *Function {
	name := b.name
	return newStrict(resultType, func(c *Call) datum {
		g, srid, isValid := geometry.Decode(sqlvalue.ViewBytes(c.getBytes(0)))
		if !isValid {
			return c.failInvalidGeometry(name)
		}
		return read(c, &g, srid)
	})
}

// orderAxes converts between the stored order of the coordinates and the one that the argument at optionIndex, if any, selects.
func (c *Call) orderAxes(g *geometry.Geometry, srid uint32, optionIndex int) {
	option := ""
	if optionIndex < c.count() {
		option = strings.ToLower(c.getUTF8(optionIndex))
	}
	switch c.checkSRID(int64(srid)); option {
	case "axis-order=long-lat":
	case "", "axis-order=srid-defined", "axis-order=lat-long":
		if srid == wgs84SRID {
			g.VisitPoints(func(point *[2]float64) { point[0], point[1] = point[1], point[0] })
		}
	default:
		c.Reject("the spatial option %.40q", option)
	}
}

// encodeGeometry fails with the first error number for a longitude that is out of range, and with the next one for a latitude.
func (c *Call) encodeGeometry(name string, g *geometry.Geometry, srid uint32, errorNumber uint16) datum {
	g.VisitPoints(func(point *[2]float64) {
		switch longitude, latitude := point[0], point[1]; {
		case math.IsNaN(longitude-longitude) || math.IsNaN(latitude-latitude):
			c.Reject("a coordinate that is not finite")
		case srid == wgs84SRID && math.Abs(longitude) > 180:
			c.Fail(errorNumber, "Longitude %f is out of range in function %s. It must be within (-180.000000, 180.000000].", longitude, name)
		case srid == wgs84SRID && math.Abs(latitude) > 90:
			c.Fail(errorNumber+1, "Latitude %f is out of range in function %s. It must be within [-90.000000, 90.000000].", latitude, name)
		}
	})
	return g.Encode(srid)
}

// defineGeometryParser defines a function of well-known text or binary that requires the kind expected, unless that is 0.
func defineGeometryParser(isText bool, expected geometry.Kind) definition {
	return definition{1, 3, func(b *binder) *Function {
		name := b.name
		return newStrict(geometryType, func(c *Call) datum {
			var g geometry.Geometry
			var isValid bool
			var srid uint32
			if c.count() > 1 {
				srid = c.checkSRID(c.getInteger(1).Saturate())
			}
			if isText {
				g, isValid = geometry.ParseText(c.getUTF8(0))
			} else {
				g, isValid = geometry.ParseBinary(sqlvalue.ViewBytes(c.getBytes(0)))
			}
			if !isValid || !g.HasClosedRings() {
				return c.failInvalidGeometry(name)
			}
			if expected != 0 && g.Kind != expected {
				c.Fail(sqlerror.UnexpectedGeometryType, "WKT value is a geometry of unexpected type %s in %s.", g.Kind, name)
			}
			c.orderAxes(&g, srid, 2)
			return c.encodeGeometry(name, &g, srid, sqlerror.LongitudeOutOfRange)
		})
	}}
}

func bindGeometryToText(b *binder) *Function {
	return b.newGeometryReader(b.newASCIIType(catalog.MediumBlobLength), func(c *Call, g *geometry.Geometry, srid uint32) datum {
		c.orderAxes(g, srid, 1)
		text := g.AppendText(nil)
		if !c.fitsPacket("st_astext", len(text)) {
			return nil
		}
		return string(text)
	})
}

func bindGeometryToBinary(b *binder) *Function {
	resultType := sqlvalue.NewString(catalog.CollationBinary, sqlvalue.CoercibilityLiteral, catalog.LongBlobLength)
	return b.newGeometryReader(resultType, func(c *Call, g *geometry.Geometry, srid uint32) datum {
		c.orderAxes(g, srid, 1)
		return string(g.AppendBinary(nil))
	})
}

func bindGeometryType(b *binder) *Function {
	return b.newGeometryReader(b.newASCIIType(len("MULTILINESTRING")), func(_ *Call, g *geometry.Geometry, _ uint32) datum { return g.Kind.String() })
}

func bindSRID(b *binder) *Function {
	if len(b.arguments) == 1 {
		return b.newGeometryReader(sqlvalue.TypeSigned, func(_ *Call, _ *geometry.Geometry, srid uint32) datum { return int64(srid) })
	}
	return b.newGeometryReader(geometryType, func(c *Call, g *geometry.Geometry, _ uint32) datum {
		return c.encodeGeometry("st_srid", g, c.checkSRID(c.getInteger(1).Saturate()), sqlerror.GeometryParameterLongitudeOutOfRange)
	})
}

func bindCoordinate(b *binder) *Function {
	// MySQL converts an angle to radians and back with this factor, which can change its last digit.
	const radiansPerDegree = 0.017453292519943278
	name := b.name
	if len(b.arguments) > 1 {
		return b.reject("%s with two arguments", name)
	}
	return b.newGeometryReader(sqlvalue.TypeDouble, func(c *Call, g *geometry.Geometry, srid uint32) datum {
		isGeographic := c.checkSRID(int64(srid)) == wgs84SRID
		switch {
		case g.Kind != geometry.Point:
			c.Fail(sqlerror.UnexpectedGeometryType, "POINT value is a geometry of unexpected type %s in %s.", g.Kind, name)
			return nil
		case !isGeographic && name != "st_x" && name != "st_y":
			c.Fail(sqlerror.SRSNotGeographic, "Function %s is only defined for geographic spatial reference systems, but one of its arguments is in SRID %d, which is not geographic.", name, srid)
		}
		coordinate := g.Points[0][0]
		if name == "st_latitude" || name == "st_x" && isGeographic || name == "st_y" && !isGeographic {
			coordinate = g.Points[0][1]
		} else if isGeographic && coordinate == 0 {
			coordinate = 0 // MySQL adds the prime meridian to a longitude, which turns -0 into 0.
		}
		if isGeographic {
			coordinate = float64(coordinate*radiansPerDegree) / radiansPerDegree
		}
		return c.checkDouble(coordinate)
	})
}
