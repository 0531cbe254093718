// Frameworks serves GET /seats/{seat} and GET /panic with the framework that the
// variable FRAMEWORK names, behind its usual middleware.
package main

import (
	"encoding/json"
	"net/http"
	"os"
	"time"

	gincors "github.com/gin-contrib/cors"
	gingzip "github.com/gin-contrib/gzip"
	"github.com/gin-gonic/gin"
	"github.com/go-chi/chi/v5"
	chimiddleware "github.com/go-chi/chi/v5/middleware"
	chicors "github.com/go-chi/cors"
	"github.com/google/uuid"
	"github.com/labstack/echo/v4"
	echomiddleware "github.com/labstack/echo/v4/middleware"

	"github.com/forktree/forktree/sdk"
)

type answer struct {
	Seat      string `json:"seat"`
	Client    string `json:"client"`
	RequestID string `json:"request_id"`
}

func withChi() http.Handler {
	r := chi.NewRouter()
	r.Use(chimiddleware.RequestID, chimiddleware.RealIP, chimiddleware.Logger, chimiddleware.Recoverer,
		chimiddleware.Timeout(time.Minute), chimiddleware.Compress(5), chicors.AllowAll().Handler)
	r.Get("/panic", func(http.ResponseWriter, *http.Request) { panic("on purpose") })
	r.Get("/seats/{seat}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(answer{chi.URLParam(r, "seat"), r.RemoteAddr, chimiddleware.GetReqID(r.Context())})
	})
	return r
}

func withGin() http.Handler {
	r := gin.New()
	// Outside gzip, Recovery comes too late to set the status, on any server.
	r.Use(gin.Logger(), gincors.Default(), gingzip.Gzip(gingzip.DefaultCompression), gin.Recovery())
	r.Use(func(c *gin.Context) { c.Header("X-Request-Id", uuid.NewString()) })
	r.GET("/panic", func(*gin.Context) { panic("on purpose") })
	r.GET("/seats/:seat", func(c *gin.Context) {
		c.JSON(http.StatusOK, answer{c.Param("seat"), c.ClientIP(), c.Writer.Header().Get("X-Request-Id")})
	})
	return http.TimeoutHandler(r, time.Minute, "")
}

func withEcho() http.Handler {
	e := echo.New()
	e.Use(echomiddleware.RequestID(), echomiddleware.RequestLogger(), echomiddleware.Recover(),
		echomiddleware.ContextTimeout(time.Minute), echomiddleware.Gzip(), echomiddleware.CORS())
	e.GET("/panic", func(echo.Context) error { panic("on purpose") })
	e.GET("/seats/:seat", func(c echo.Context) error {
		return c.JSON(http.StatusOK, answer{c.Param("seat"), c.RealIP(), c.Response().Header().Get(echo.HeaderXRequestID)})
	})
	return e
}

func init() {
	sdk.Handle(map[string]func() http.Handler{"chi": withChi, "gin": withGin, "echo": withEcho}[os.Getenv("FRAMEWORK")]())
}

func main() {}
