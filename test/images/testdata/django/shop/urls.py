from django.http import HttpResponse
from django.template import engines
from django.urls import path


def price(request):
    page = engines["django"].from_string("<p>price {{ price }}</p>")
    return HttpResponse(page.render({"price": int(request.GET["show"]) * 7}))


def session(request):
    request.session.create()
    return HttpResponse(request.session.session_key)


urlpatterns = [path("price", price), path("session", session)]
