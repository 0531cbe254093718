<%@ page session="false" %><%-- Warm-up never asks for this page, so each clone compiles it. --%>
<p>price <%= Long.parseLong(request.getParameter("show")) * 7 %></p>
